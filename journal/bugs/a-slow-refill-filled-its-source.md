# A slow refill could use up its source's disk and memory

**Class:** hang. **State:** fixed.

**Found by** a model that looked for more ways in which [a peer takes a replica's room](the-log-for-an-absent-replica-filled-the-disks.md).

**How it showed.** On a simulated shard, a peer read a snapshot slowly while writes went on, until the source had no room for them. The source's log also took 8 bytes of memory for each entry, without limit.

**Cause.** A snapshot keeps the log after it, and the files that merges and edits replace. Nothing bounded that.

**Fix.** Both [count as kept for a peer](../what-a-peer-may-keep.md). The snapshot is dropped when they take too much, and the peer goes on from a newer one with the files that it has.

**Test.** `TestASlowRefillLeavesItsSourceRoomForWrites` and `TestASlowRefillLeavesItsSourceMemory` in `internal/storage/replica`.
