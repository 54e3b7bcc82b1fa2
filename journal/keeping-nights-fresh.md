# Keeping published nights fresh

**The problem.** A model used Sluice as a planner would. After late readings and one correction, the lake kept a feeder's peak of 1,036 kW where 317 was true, and `verify` said complete.
Two edits had made 8 of 14 exports stale, since local days cut UTC's. Finding them meant exporting every day again.

**The aims.** A refreshed night equals a new export, and a fresh one is never written. A night is confirmed in a fifth of its export's time, and 430 quiet ones, from the second check on, in the time of ten exports. The night itself takes at most 5% longer.

## What was chosen

A manifest has a trailer for each *range* of files that ends between two series, and a *tally* of the export's input: a count, and a sum that depends on no order. A check stops at the first step that settles it.

1. Two replicas of each shard tally the input from their digests. If that is the manifest's, the night is fresh. A replica remembers a tally until an entry changes one of its UTC days.
2. Raw samples are their own input, so the same tally, range by range, names the stale files.
3. Otherwise a root computes each range's trailer, which is exact, and needs nothing new from a server or a manifest. It remembers the trailer for as long as the input's tally stays. That serves the nights of fd531f7c, and steps whose input has changed while their result has not.

Step 3 alone was landed first. The others only skip it, so replicas that differ, or a server that is too old, cost time and never an answer.

A refresh is an ordinary export whose lanes are the old ranges, with the fresh ones already done. So resuming, publishing and taking over are unchanged. Kept files are hard links on a disk, and simply not deleted in a bucket.
A range's new files begin with its first old file's name, which keeps the names in key order.

## Figures

`scripts/bench-refresh` on a virtual EPYC with 32 threads that ran nothing else: 4 shards, 300,000 written series at 1,440 samples a day, warm, with MinIO on the same machine. Seconds, medians of three, in turn with fd531f7c.
Each export's time is itself the median of seven. On a disk it has `--parallel 4`.

| | fd531f7c's export | Export | First check, one core a replica | First check, up to eight | Second check |
|---|---|---|---|---|---|
| Raw, a day of UTC | 0.95 (0.84 to 1.17) | 0.97 (0.91 to 1.01) | 0.095 | 0.068 | 0.018 |
| Raw, a day in Oslo | 1.35 (1.20 to 1.46) | 1.36 (1.18 to 1.48) | 0.88 | **0.43** | 0.014 |
| The same, `--in-cluster` | 1.49 (1.45 to 1.61) | 1.47 (1.46 to 1.48) | 0.99 | **0.44** | 0.031 |
| Steps of a minute, Oslo | 3.10 (2.89 to 3.22) | 2.90; with `--if-changed` **3.33** | 0.018 | 0.019 | 0.015 |

| 430 nights of 2,000 series, Oslo | One export, on average | First check | Second check |
|---|---|---|---|
| On a disk | 0.071 | 1.49 | 0.51, or 7.2 exports |
| In a bucket, `--in-cluster` | 0.159 | 0.72 | 0.68, or 4.3 exports |

The bucket's nights came second, so the replicas had their tallies already.

**Two aims are missed.** The first check of a raw local day takes a third of its export's time. Such a day cuts two chunks of every series, and two replicas decode both: 5.7 µs a series on each. With eight cores to a replica, the cores are the limit.
Only storage that is cut at the job's midnight would bring it to UTC's 7%. And an export with steps takes 15% longer with `--if-changed` (27% on one core a replica), since it must tally first.

**Writing only the stale files saves bytes, and here no time.** After five neighbouring series had changed, the Oslo refresh took 1.79 s on a disk and 1.30 s in the bucket. It tallies twice, whole and by range, and one range of four takes nearly as long alone as beside the others.
Scattered changes touch most files anyway: of 128, a hundred series touch 54%.

## Options that lost

| Option | Why not |
|---|---|
| Trailers alone | Every chunk of every night passes through a root, at each check. Not timed by itself; it is an export without the files. |
| Digests through the tree, in place of chunks | The root still merges every key, and nothing can be remembered below it. Not built. |
| Record each shard's log index, and ask whether a later entry has touched the day | It needs no scan at all. But any late sample of any series, on any shard, voids it for good, and so does a restart unless it is stored. It also depends on one log, which a restore or a split does not keep. A tally of content survives all those, and a change costs only its own shard a scan. Not built. |
| Tally before every export | It would make the first check free, and each raw local night a third longer. Raw exports sum up the pieces that they write instead, which did not show in the times. |
| Borders by the key's hash, for the tally's cores | Each core would walk every row and read every page. A thinned listing of keys gives real borders for one more walk. Not built. |
| Files of differences | Every reader of `*.parquet` would be wrong. |

## Traps

- **A sample that comes and goes.** An export with steps can read a sample that neither the tally before it nor the one after has. Writes only add, so that takes an edit: the tally is recorded only if no shard had one meanwhile. A night without a tally falls to step 3.
- **A loss looks like a deletion.** So a stale night from before a new cluster, an override or a return to older disks is kept, and the job fails.
  A wrong guess: that the cluster's lineage is one number. Each disk has its own time of `init`, so a night made while the latest was away looked older than its own cluster. The random test found that in its first run.
  A night that has lost nothing keeps its old lineage, so [`--overwrite` must renew it too](bugs/overwrite-once-was-not-once.md).
- **Expiry looks like a deletion too,** also to steps that only look back at expired time. Such nights are left alone.
- **A new job's first fortnight.** `--last 14` with a minimum would fail for each day before the data began. The oldest days are passed over if they are empty; an empty day after one with data fails.
- **Each tally goes to the same two replicas,** chosen by shard and day. At random, two second checks in three would meet a replica that has not made it.

## What remains

A replica forgets its tallies when it restarts, and tells changes apart only by UTC day. So a night whose last UTC day is still being written is scanned at each check. A deletion of all time makes its shards scan every night once.
An unchanged input counts as an unchanged result, which is why it [later came to name the engine](bugs/a-night-stays-fresh-across-a-changed-engine.md).

## Checks

`TestRefreshedNightsEqualNewOnes` makes random late writes, replacements and deletions while a replica is dead, and kills refreshes. It compares six kinds of night with a new export. It passed 100 rounds on MinIO and 100 on SeaweedFS.
A second run killed or froze 257 nodes of every role, on two roots, two mids and four shards, during 459 checks. 279 of those were stale, and none was judged wrongly or failed.
