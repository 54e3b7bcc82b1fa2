# Writes of the same samples filled the disk with log

**Class:** hang. **State:** fixed.

**Found by** a model that looked for more ways in which [a peer takes a replica's room](the-log-for-an-absent-replica-filled-the-disks.md).

**How it showed.** On a simulated shard, the same samples were written again and again. The disk became full, and stayed so.

**Cause.** Entries stay in the log until the store's next seal. Repeats leave the memtable empty, so none came.

**Fix.** The store is [flushed once those entries take more than is free](../what-a-peer-may-keep.md).

**Test.** `TestRepeatedWritesFillNoDisk` in `internal/storage/replica`.
