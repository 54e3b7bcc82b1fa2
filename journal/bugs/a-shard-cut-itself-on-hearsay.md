# A shard deleted half of its series on hearsay

**Class:** loss. **State:** fixed before any release.

**Found by** a model that had not written the code, following the manual's way back to copies of all disks.

**How it showed.** The disks were copied, the cluster grew from 2 to 4 shards, and the copies were put back. The new nodes had none, and stayed as they were. Within a second, 400 series were 195. Emptying the new nodes, as their message advised, left the rest on no disk.

**Cause.** A parent that an override has taken back before its cut must make that cut again. The leader inferred this case from a layout with more shards than its store knew of. But layouts spread from any node, and say nothing of what a child still holds.
The author had thought of this very case, and left it to a sentence in the manual.

**Fix.** Such a shard waits, and says why. An override records the modulus in its reseed, and only that makes the leader cut again. It first links its whole store into `overridden`, since an override of all shards may also have accepted empty children.

**Test.** `TestCopiesFromBeforeASplitLoseNothingToNodesThatRememberIt` in `internal/storage/replica`.
