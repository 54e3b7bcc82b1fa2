# A deletion on a full disk, and then an override, brought a replaced value back

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the store independently.

**How it showed.** A has sealed the replacement of 1 by 2, and has no room to rewrite the day with the 1. Another program fills its disk, the series is deleted, and A's seal fails. Then only A's store is left, and an operator goes on from it. A `complete` export shows 1.

**Cause.** On a full disk, jobs carry out deletions that are not durable. One took the 2 out of its small segment, while the day could not be rewritten. Only the tombstone in memory hid the 1, and the override gave that deletion up.

**Fix.** No job rewrites a segment for such a deletion while it overrides another that the deletion may touch, unless it takes both. The older one is purged first.
The cost: while that one has no room and no seal succeeds, the newer one stays, even if all of it is deleted. A deletion of other days, or of the older one's too, still frees the disk.
The other choice was to put such tombstones in the manifest. But a store with a full disk could then lend no snapshot, and each reader would have to expect a tombstone twice after a replay.

**Test.** `TestADeletionOnAFullDiskThatIsGivenUpUncoversNoReplacedValue` and `TestADeletionFreesAFullDiskThatHasAReplacementToPurge` in `internal/storage/store`. The cost is [a bug of its own](a-full-disk-keeps-a-deleted-replacement.md).
