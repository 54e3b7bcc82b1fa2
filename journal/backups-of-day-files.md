# Backups of day files

**The problem.** A backup was an export: a full one each week, and yesterday each day. A model that followed that manual restored a peak of 100 kW which had been corrected to 10, and none of 1,440 late readings.
A day of 1.5 billion series is also about 3 TB, and that export was one object of at most 1 TB, through one client. Its weekly full backup would have been 3 PB.

**The aims.** Each backup is whole. A night writes at most 1.3 times its new day, as fast as the nightly export, and with no more harm to writes. No server holds a secret.

## What was chosen

A worker reads one shard's day as any query does, from two replicas, and uploads it as a [day file](../docs/backup.md). Tallies, which replicas remember, say which shards' days have changed.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who writes? | The night's workers, with its schedule and signatures | A replica, after an entry in the log that closes the day. A prototype took 14 CPU-s for a full shard's day, against 27 through a query. But it lost the writes and deletions that came between closing and dropping, and needed three new kinds of entry. |
| Where is the index? | In sections of 1 MiB between the chunks | At the end: a full shard's is 47 MB, and a worker may have 64 MiB. After every block of 128 KiB: 375 requests to read it, and not 47. |
| Late readings | A *patch* with those series, whole. One scan of digests finds them, and only their stretches of keys are then read. | Writing the day again: some reading is late on every shard, so a night would write 15 days. Only the new samples: the archive could then point to no chunk. |
| Deletions | The [slices](slices-of-a-day.md) with those series are written anew. | A patch that hides series: the deleted samples would stay in the first file for as long as the day is kept. |
| The catalog | A small head, a manifest with a line for each day, and a list for each day that backups share | One object: 1.8 million entries, which every storage node would read. |
| Which days exist? | Ask whether each gap between known days has a series, and halve those that have. | Halving by tallies: each costs a scan of all its days. Asking one replica for its segments: that is not confirmed. |
| Two runs at once | The newer takes the next number. Objects bear that number, and `--keep` removes none of a later run. | A lease, which needs a clock and a wait after each kill |
| A split during a run | The run keeps its count of shards, and a shard's number goes on meaning both halves. | Starting again: a first backup takes days, and so does growing. |
| After a split | Both halves name the parent's files, each with its own remainder. If one is written anew, so is the other. | Uploading all days again |

At 1,600 shards a list is 470 kB, and a manifest of 1,100 days about 220 kB (calculated from 64 shards and 30 days). A night writes 15 lists and one manifest. A file costs the client 6 ms of CPU.

## Figures

`scripts/bench-backup` on a virtual EPYC with 32 threads that ran nothing else: 4 shards, one day of 150,000 generated series saved as written ones, warm, with MinIO on the same machine. Three runs.

| | MB | Seconds | CPU of all nodes, ns a sample |
|---|---|---|---|
| The night, `--in-cluster` | 413 | 0.83 to 0.90 | 39 to 40 |
| A backup | 336 | 0.50 to 0.52 | 15 to 16 |
| A backup without a change | 0 | 0.06 to 0.09 | 0.6 |

With 90 days of 1,000 series, a new one, and a late reading in 1% of the series on each of the 14 before it, the day files were 2.5 MB: **1.16 days**, in 0.3 s. A patch has whole series, so 1.3 is reached at about 2% a day.

Live writes of 125,000 samples a second, with the whole cluster and MinIO on four cores of a busy machine. Each run lasts ten seconds, and both jobs read the same samples, the day being written included.

| 99th percentile of the wait, ms | Beside backups | Beside nights |
|---|---|---|
| At first | 64, 85, 85 | 30, 29, 29 (without the live day) |
| A backup's tallies share one core on each replica | 27, 45, 38 | 28, 27, 27 |
| And only as many tasks as the night | 27, 35, 31 | 102, 31, 36 |

Alone it was 8 to 29. My guess was the number of tasks, but with one task it stayed at 72. Tallies of the live day alone gave 88. With twice the tasks, 8 or 9 backups fitted beside 5 nights; now 5 or 6 do beside 4.

## What I had missed

- **A scan does not give a segment's pieces.** Soon after midnight it joins several chunks, and where replicas differ it cuts elsewhere. The tally is the same, so such a file would never have been replaced. The writer now cuts and encodes those anew.
- **An empty cluster could take over** if the last backup was empty too, as after a mistaken deletion of everything. Now none can.
- **A test that froze a worker passed without the withdrawal,** since the thawed worker read its cancellation first. A test of the driver alone now covers it.

## What remains

- If one series loses samples and gains at least as many on one day between two backups, that counts as a correction. The old ones are never restored from the later backup, but stay in its first file.
- A replica that has restarted tallies every day once more, on one core.
- Nothing was run on more than one machine, or on Amazon's store.

`TestARestoreEqualsTheModel` mixes writes, edits, retention, healing, splits, lost workers and killed runs, every second time with an archive. It restores random backups into one to three shards.
