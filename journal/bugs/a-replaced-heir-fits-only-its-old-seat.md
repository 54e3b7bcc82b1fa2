# A replaced heir fits only its old seat

**Class:** hang. **State:** fixed.

**Found by** the simulation of growing. Seed 700254 ended "never whole" once, and passed four replays.

**How it showed.** Every shard served, but the last split never came. Three sound nodes had copies for it, and one of them said that the parent "does not know it as its heir". The schedule had put the map back, which we first suspected.

**Cause.** The heir in seat 0 had died, that in seat 1 was drained, and one spare was left. That took seat 1. When the drain was called off, the first node could not take seat 0: a replaced heir kept its copy until the shard had begun, and so was offered only its own seat. The growth waited for one more spare.

**Fix.** The scheduler offers it the other seat if no empty spare is left. That alone would drop a copy which the parent's leader may have counted for a cut that is not yet recorded. Beside the dead heir, the new shard would have one copy.

So the heir first resigns. It stops holding for the leader, and asks the parent to show a committed entry beyond its own last, in a store that is still whole. A cut directly follows an entry that all its heirs held, so none that counts on this copy can come after that. An idle leader appends an empty entry. Its mere word would not do, since it may have been deposed.

**Test.** `TestAReplacedHeirCanTakeAnotherSeat`, `TestHeirsOfAnIdleShardCanChangeSeats`, `TestAnHeirKeepsItsSeatForACutThatIsUnderWay` and `TestNoCutCountsOnAnHeirThatHasResigned`, with mutants.

**Cost.** The node copies the shard again. An heir of cbf88cf3 is offered no other seat, and a parent of that release lets none go until it is upgraded.
