Replaced by [Mending from a peer at any place in the log](mending-from-any-peer.md) in its section on mending, and by [Nothing waits behind a deletion](deletions-never-wait.md) in how deletions are sealed. The rest holds.

# Deleting samples, and dropping series through the log

Every replica must give a series the same number, since commands carry nothing else. Deletions and retention leave series without samples, and their keys have to leave the disk.
But a replica that forgets a key by itself can no longer apply a command that names it, and would give the key a new number where its peers keep the old one.

## Samples

| Option | Why not |
|---|---|
| Take the samples out of the memtable while the deletion is applied | It has to evaluate the selector, and a costly one holds up every write for half a minute. |
| A version on every sample | It would cost bytes in every file, for something that is rare. |
| **Freeze the memtable, and keep a tombstone that applies to all older layers** | Chosen. Applying it takes no time and no disk space. A scan decodes only the fragments that a tombstone cuts through. |

A replacement needs no tombstone, because the newer layer wins. The old store kept that order by dragging every overriding segment into any merge that jumped over it.
Now a merge subtracts those segments from its inputs instead, with the same mask that applies tombstones. So one job removes both deleted and replaced samples from a segment, and it
rewrites the file only if its pages show that it is affected.

Merges carry out only deletions that have been sealed, so that after a crash the store is exactly as it was at one index of the log. That deadlocks on a full disk: the deletion that would make room
cannot be sealed. Only on a full disk may a merge carry out a deletion that is not sealed yet. A replay then meets fewer conflicts, but ends in the same state, because it applies the same deletion again.

## Series

| Option | Why not |
|---|---|
| Never drop a key | A deleted customer's name stays on disk, and with churn the table grows for ever under any retention. |
| Commands carry 128-bit IDs, and numbers are local | That takes 16 bytes a sample in the log, and the budget for all disk writes was 20. |
| The leader gives numbers, in the command | A command is then right only in the term that prepared it. |
| Numbers expire daily, and keys are sent again | Every shard would send all its keys at once, in the hour of the export. |
| Each replica finds the empty series when it applies a "drop" | Applying would read every segment. It could fail on one replica's damage, and a mend that ran ahead would change the outcome. |
| **The leader marks, looks again, and drops** | Chosen |

A sweep scans for series without samples, and proposes to *mark* them. Any write takes its series' mark off. Once the mark is applied, the leader scans again, and proposes to drop those that are
still empty. Replicas drop the ones that are still marked. So a write before the mark is seen by the second scan, one after it clears the mark, and applying reads no file.

A command that was prepared before a drop may be appended after it. Checking its numbers would need the set of all dropped ones for ever. So each drop starts a *generation*, a command carries
the one it was prepared in, and an older one has no effect and is prepared again. That costs the writes in flight one more round, once for each 65,536 series dropped.

## Mending

Replicas seal and merge at different moments, so a damaged file has no twin. A peer sends all that it holds for the damaged pages' keys in the file's range of time, and the file is rewritten around them.
The result may repeat samples of other files, or hold some that the replica has not applied yet. With the same edits applied, both are harmless: a series has one value for a time, wherever it is found.

Damage can stop a replica at an entry before a deletion or replacement, while its peers have applied that edit. We considered mending from such a peer, since the replicas would still end up equal.
But the mended replica might judge a write against a value from later in the log. So it takes a snapshot instead. Before it did that, the outside check ran into this case within minutes.

The manifest is written twice over in one file. It is the only block whose loss would set the whole store aside.
