# Each shard is an ordered log

The first release voted on each sample by itself. A replica held one value for a series and time, and a value was saved once two held it.
That needed no leader, and a lost replica cost a write nothing. But its data could only grow, and three things followed from that:

- **Races needed an operator.** If A holds 230, B holds 110 and C is lost, no rule can tell which value's writer got a 204. Two senders and one `kill -9`
  left up to 1,000 such samples, and every export of their day failed until each was settled by hand.
- **Nothing could be deleted or corrected.** "Deleted, and then written again" and "written, and then deleted" leave the same votes.
- **Catching up cost what was stored,** since a replica could only find what it lacked by comparing digests.

All three want an order, and so does a retention cutoff.

| Option | |
|---|---|
| Keep voting, and add a version to each sample, with tombstones | Bytes on every sample, and either a clock decides the order or a round trip does. Tombstones can go only when all three replicas have them. |
| etcd-io/raft | It panics when a follower's log has gone back, which here is an old disk. It changes membership on apply, and a fence must count from its append. It has no copying between followers. Every dangerous rule would lie outside it. |
| Raft of our own, for exactly three replicas, in that library's style | Chosen. The core is 1,100 lines. |

## Side by side

Both ran on one virtual machine of 8 cores, alternately, three times each, with one shard (`-bench 'SmallWrite|CatchUp' -series 100000` in `internal/dev/e2e/replicas`).
The table has the medians. The rows on outages are from the first release's fault reports, and the tests that now cover them (`-full-size`, on a busy 32-core machine).

| | Voting | The log |
|---|---|---|
| A lone write, median and 99th percentile | 1.3 and 1.9 ms | 1.7 and 2.5 ms |
| The same, beside 20 connections of backfill | 8.3 and 46 ms | 15.7 and 53 ms |
| A start after a crash, with 144 million samples stored | 0.24 s | 0.55 s |
| The same, having missed a minute of writes | 0.43 s, fetching 16.4 MB | 0.64 s, fetching 0.9 MB |
| A refill of an empty disk | 1.2 s | 1.2 s |
| Having missed 1,000 samples over 400 days, beside a million series | 99 s or more | 0.19 s |
| Rival writers and one `kill -9` | Up to 1,000 samples to settle by hand | Nothing to do |
| C dies, and A is restarted 5 s later | Both wait for ever | Nothing to do |
| A flipped bit on each replica | 53 to 73% of the samples are lost | Nothing is lost |
| A's disk hangs or is full, and B is restarted | Writes stop | They go on |
| One sample on each of 420,000 days, in 64 MiB | The nodes are killed at every start | Ready in 0.6 s |
| The idle full tree | 0.38 cores | 0.50 cores |
| Lines of code for replication and its log, without tests | 3,200 | 4,900, with the scrub, edits and retention's hold |

The idle figure for the log is from a busy machine, and that for voting from a quiet one.

## What got worse

- **A lost leader pauses writes.** Voting had no pause at all. Now it is 12 ms at the median when the process dies and 0.56 s when it goes silent. A request
  that touches every shard waits for any election in the fleet.
- **A write takes two syncs in a row,** and a hop more. Beside a flood of backfill, a small write waits for the round before its own.
- **A start takes 0.3 s longer** after a crash. It replays the log and waits for an election.
- **The writer that cannot reach the leader** needs a relay through a follower. Any two replicas used to do.
- **An override now discards the absent replica's disk** if that returns, since a log has one history. Repair used to spread what it held. The disk is kept in a folder, but nothing reads it.
- **A long absence costs a whole copy.** Digests fetched only what differed, however old. The log keeps what a peer lacks until that is larger than the store, so the copy is never larger than the entries that it stands in for.
- **Fences come after 2 s, not 30.** (A *fence* is two replicas' agreement to stop counting a silent third.) So restarts block far less often. But a shard more often has one replica fenced, and then cannot spare either of the others.

## What went

Ballots, incarnations in every acknowledgement, corrections by the writer, the leaf's third-replica arbiter, digests by day and minute, and the merge that served catch-up, fencing and repair.
The entries on those are marked as replaced. The proof in [lifting a fence](lifting-a-fence.md) still holds, and shaped the rules for fences.
