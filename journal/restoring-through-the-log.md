# Restoring through the log

**The problem.** `sluice import` sent every sample from one client through a root, for [83 to 111 ns](importing-chunks.md) of CPU a sample. The aim was the fleet's speed, and 60 ns.

## What was chosen

Each shard's day in the backup is a task. A worker reads it by signed URLs, decodes each chunk to check it, and writes it as any other write. The client runs two tasks for each shard.

| Option | Why not, or why |
|---|---|
| Each replica reads the files into segments | The cheapest. But storage nodes would need the bucket, and "the first value stays" would hold only for empty days. The archive's attaching does this where it is allowed. |
| **Workers write through the shards' logs** | Any shape of cluster, live writes, conflicts and splits need no new rule. |

A frozen worker could write long after its task had gone to another, and undo a later deletion. So each attempt has a name, and the client withdraws all that gave no answer before it reports success.
A restore keeps no record of its progress. It passes over the days whose tallies the cluster has already.

## Figures

CPU of all nodes in ns a sample, with the two seconds after the end, for one day of generated series on a virtual EPYC. Three runs each.

| 200,000 series, on four cores of a busy machine | |
|---|---|
| One shard in memory: workers decode and encode again | 57, 58, 60 |
| They pass the chunks on | 51, 51, 56 |
| And send batches of 1 MiB, not of 512 KiB | **47, 49, 52** |
| The same into four shards, on a busy disk | 79, 84, 84 |
| With two tasks in place of eight | 82, 83, 85 |

| 150,000 series, four shards on a disk, 32 threads that ran nothing else | ns | Seconds |
|---|---|---|
| `sluice import` | 156, 159, 161 | 6.5 to 6.9 |
| `sluice restore` | **70, 71, 121** | 1.3, 1.4, 2.3 |

**So the aim is met in memory, and missed on a disk.** In a profile of the four shards on a disk, the worker's own work is 5%. The rest is flat: the log 17%, applying 15%, links 12%, the leader's checks 8%,
seals and tables 5%, and Go's scheduler and collector 22%. Fewer tasks gained nothing. Reading entries back from the log is 6%, which a cache could save; I did not build one.

## Exports as backups

`import` has about 900 lines that order exports and tell a loss from a deletion. I had expected most to go. But those backups must still give the same samples, and nearly every rule decides some.

| Cut | Lines | Result |
|---|---|---|
| The note on an export that ran across an edit | 35 | Done, and taken back. It changes no sample, but the released manual promises it, and it is the only sign that a restore of exports has repeated a mistake. |
| Working out which series lay in a missing shard | About 50 | Tried, and taken back. A partial export beside an older whole one then had no right answer: one flag revives what sound shards deleted, and the other loses the missing shard. |
| Asking about samples that a loss has revived; ordering by the logs | About 100 | Not tried. Each brings deleted samples back with exit status 0. |
