# A refill that could not fit went on until the disk was full

**Class:** hang. **State:** fixed.

**Found by** a model that looked for more ways in which [a peer takes a replica's room](the-log-for-an-absent-replica-filled-the-disks.md).

**How it showed.** On a simulated shard, a replica copied a store that was too large for its disk. That takes the room of other nodes on the disk, and of its own log, which a quorum may need.

**Cause.** The copy stopped only when the disk was full.

**Fix.** A copy that cannot fit [is not begun](../what-a-peer-may-keep.md).

**Test.** `TestACopyThatCannotFitTakesNoRoom` in `internal/storage/replica`.
