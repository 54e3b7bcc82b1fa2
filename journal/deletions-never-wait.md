Replaced by [Deletions on a replica that lags](deletions-on-a-replica-that-lags.md) in that applying never waits. The rest holds.

# Nothing waits behind a deletion

A deletion freezes the memtable, so that applying it need not look for its samples. Three limits turned that into stopped writes.

| Limit | What happened |
|---|---|
| Ten frozen memtables | On a full disk none can be sealed, so the eleventh deletion could not be applied, and nor could anything after it. Reads waited too. |
| 60 segments, beyond which a seal waited for a merge | Each deletion sealed a small segment, and took both merge jobs for its purges. About 28 in a row stopped writes until a rewrite had ended. |
| 256 tombstones | Deleting 300 meters, one request each, was refused from the 257th on. |

An entry that is in the log must be applied, and all others wait for it. So any limit belongs before the log, where only that request waits.

| Option | |
|---|---|
| Delete from the memtable in place | It must run the selector on every series in memory, while later entries wait. |
| Raise the limits | Each frozen memtable costs every write a look, and a full disk reaches any limit. |
| **Apply without a limit, seal together, and admit at the leader** | Built |

- One seal takes all the memtables that deletions have frozen, and leaves the deleted samples out. In the test, 40 deletions behind a slow seal make at most ten files.
- A deletion with costly expressions is left to a purge. Our first version tried it on every series in the seal, which writes wait for.
- The leader answers "busy" to a deletion while 16 memtables with samples, or 4,096 tombstones, wait.
- A seal waits for no job, since [scans cope with any number of segments](a-segment-for-each-day.md). One of the two jobs is kept for small merges.
- A list of values was charged as a regular expression, at 128 bytes for each of its own. So 41 KiB of meters' names were refused. It is now charged for the set that it compiles to.

## A full disk

The store used to find out that the disk was full when a seal failed. By then the log held writes that could not be applied, and a deletion that would have made room stood behind them.

| Option | |
|---|---|
| Look ahead in the log for deletions | It frees room, but reads still wait while there is none. |
| Allocate a file as large as the memtables | It is safe from other programs, but takes up to 600 MB on every node, and the log may take the room when it is given up. |
| **Ask the file system** | Built. The store is full once the free space is less than its memtables need, and a margin. Jobs stop at the same line. |

Another program can still take the rest. Then the seal fails, the store counts as full, and the entries that were under way go into the memory that is left.
