# A replaced heir fits only its old seat

**Class:** hang. **State:** open.

**Found by** the simulation of growing. Seed 700254 ended "never whole" once, and passed four replays.

**How it showed.** Every shard served, but the last split never came. Three sound nodes had copies for it, and one of them said that the parent "does not know it as its heir". The schedule had put the map back, which we first suspected.

**Cause.** The heir in seat 0 had died, that in seat 1 was drained, and one spare was left. That took seat 1. When the drain was called off, the first node could not take seat 0: a replaced heir keeps its copy until the shard has begun, and so is offered only its own seat. The growth waits for one more spare, and nothing is lost.

**Fix.** None yet. The scheduler could simply offer it the other seat, but the node would then drop a copy that the parent's leader may have counted for a cut which is not yet recorded. Beside the dead heir, that would leave the new shard with one copy. A sound fix needs the parent's word that no such cut can come, or a store that can change its seat.

**Test.** `TestAReplacedHeirCanTakeAnotherSeat` in `internal/storage/heal` is expected to fail. `TestTwoMoreSparesReplaceTwoHeirs` is the same with one more spare.
