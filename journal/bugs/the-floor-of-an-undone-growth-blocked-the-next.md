# The floor of an undone growth blocked the next

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A cluster grew, lost a replica of the new shard, and went back to copies from before the growth. It served. When it grew again, the new shard was refused until an override. No release had this.

**Cause.** A root that starts may not know of a growth yet, so it kept the floor of a shard that it did not know, for ever. The next shard of that number was bound by it.

**Fix.** The root asks the shard from which the unknown one would have been split. If its leader confirms its term and still holds those series, the floor is dropped. The root's own layout cannot decide that, since it may be old.

**Test.** `TestAServerForgetsAShardWhoseSplitWasUndone` and `TestAServerThatHasNotHeardOfASplitKeepsTheNewShardsFloor` in `internal/storage/replica`, with mutants.

**Cost.** One call a second while a server has such a floor.
