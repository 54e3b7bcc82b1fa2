# Comparing replicas while they are written

Checksums show that a file is as it was written. An override that reached only one replica once filed samples under the wrong series, in files with sound checksums. Exports unite two replicas, so nothing showed it.

| Option | Why not |
|---|---|
| A running hash of the applied entries | The entries were the same. The stores differed. |
| An entry in the log at which all three hash their stores, as in etcd and CockroachDB | Each must hold a snapshot for as long as that takes, which is hours here, and with it every file that merges replace. |
| Compare files | Replicas lay them out differently. |
| **Tally slices at about the same place in the log** | Chosen. |

A slice is up to 8,192 pieces of one day. Its tally comes from the pages' summaries, which are about 2% of a merged day's bytes. A replica tallies a slice, has its peer tally it, and if they differ tallies it again.
If no edit came between its own two tallies, samples were only added, so the peer's count must lie between its own two. If the peer's count equals either of them, their sums must be equal too.
A slice that is being written is therefore checked only loosely, and exactly in the next pass. One that meets an edit three times in a row is left to the next pass too.

At first a comparison followed each pass over the files, a slice a second. With 400 replicas on a machine of 8 cores, all started together, that took 64% of storage's CPU, and writes stalled for 9 s.
The pace suited one replica to a machine. Now each starts at its own moment, and rests 2,000 times as long as it has tallied. That time includes waiting for a core, so a busy machine compares less.

A difference is reported, and not repaired. Two against one is good evidence, but a bug that made them differ may be in the two that agree, and a node deletes nothing on a guess.

## Refills and scrubs that go on

A refill began again after one lost call, and a scrub after each restart. At 660 GB, a pass takes 17 hours.

Files never change, so a refill keeps what it has, and asks for a new snapshot of the same peer. It keeps a file only if that then matches its checksum. This needed no new message, so it also works with a peer of the second release.
With a store of 31.9 MB, interrupted at two thirds, the old refill fetched 56 to 58 MB. The test now allows a quarter more than the store.
Another peer's files are of no use, so the replica [waits for its source](waiting-for-a-refills-source.md).

A disk with no room for two stores used to give up the old one first, on the word of a peer that might not know of its own damage. It now reads the peer's whole snapshot before that, which doubles the transfer in that case.

The scrub writes its place to a small file after each step, without a sync. Losing that costs only a pass.
