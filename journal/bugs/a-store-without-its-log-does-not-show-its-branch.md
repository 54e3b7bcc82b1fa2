# A store without its log does not show its branch

**Class:** loss. **State:** open.

**Found by** a model that tested its own fix of [a store that was set aside](a-store-was-set-aside-for-an-override-that-it-had-rejoined.md), in the simulator.

**How it showed.** An override has given up A, and A has rejoined. Then its disk has a store and no log.

1. The store is current, B is on a copy from while A was away, and C is empty. The store moves to `overridden`, and the next override goes on without the writes that only it has.
2. The store is an old one, of a branch that an override of its own took to the same era, and is further than the shard's log. A waits for an override, which would adopt that store in place of the shard's. Emptying A is the way out. Before that fix the store was set aside, but the fixed bug took fewer faults.

**Cause.** The store's `ERA-` file counts overrides, and does not say which they were. Only a peer's memory of A's return tells the two cases apart, and it is wrong in both.

**Fix.** None yet. Trusting the era alone mends the first case, but mixes another branch's store with the shard's entries. The file could hold the term in which its era began. A peer with a blank disk would then have to repeat that term with the override, or not be believed.

**Test.** `TestAStoreIsNotSetAsideForACopyThatHasMissedItsReturn` and `TestALongerStoreOfAnotherBranchIsSetAsideThoughItsReplicaHasRejoined`, both expected to fail.
