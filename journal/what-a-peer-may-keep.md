# What may be kept for a peer

A log was kept for an absent replica until it was as large as the store, or until the log itself was full. Then the store began to call the disk full first, so the log never was.
One absent replica then stopped its shard's writes, on any disk with less free than the store takes. The manual's sizing leaves a third.

| Option | Verdict |
|---|---|
| Trim when the store says that the disk is full | Writes are refused until the trim, and merges have had no room for long before. |
| A fixed limit, such as the 1 GB of the sizing | Too much for a small disk. On a large one, a short absence would cost a refill of 660 GB. |
| A share of the disk's size | Nodes may share a disk, and the store may already have taken the rest. |
| **Keep no more than is still free, and leave room for the largest merge** | Chosen. It has no new constant, and holds on a shared disk too. |

The oldest file goes first. Up to 64 MiB give way only to writes. Otherwise, on a disk that is too tight for a merge, each restart of a peer would cost a refill.

One shard of real processes on one machine had a store of about 280 MiB, and two ext4 disks with 230 MiB free. The third replica was stopped, and one day of 2,800 series was written again and again, 27 MiB of log each time. Each row is one run.

| | Writes | Least free after a round |
|---|---|---|
| Before | Refused in the ninth round | 8 MiB |
| After | All 14 rounds saved | 98 MiB |

The same question found four more ways to the same end. Each was shown on a simulated shard, and has a mutant.

| What took the room | Now |
|---|---|
| A snapshot that a slow peer reads keeps the log after it, and the files that merges and edits replace. | Both count as kept. The snapshot is dropped, and the peer goes on from a newer one with the files that it has. |
| That log also takes memory, 8 bytes an entry, without limit. | The snapshot is dropped at half of the log's share. |
| Entries wait for the store's next seal. Repeated writes leave the memtable empty, so none came, and the disk stayed full. | They are flushed once they are more than is free. |
| A copy that could not fit went on until the disk was full. | It is not begun. |

The first version woke the loop after each step of giving way. Where a step freed nothing, the loop spun, in 3 of 10,000 schedules. That also showed that the search for a file's end was misled by an empty first file.
