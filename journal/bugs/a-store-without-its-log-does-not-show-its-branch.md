# A store without its log did not show its branch

**Class:** loss. **State:** fixed.

**Found by** a model that tested its own fix of [a store that was set aside](a-store-was-set-aside-for-an-override-that-it-had-rejoined.md), in the simulator. Both cases repeat on real processes.

**How it showed.** An override has given up A, and A has rejoined. Then its disk has a store and no log.

1. The store is current, B is on a copy from while A was away, and C is empty. The store moved to `overridden`, and the next override went on without the writes that only it had.
2. The store is an old one, of a branch that an override of its own took to the same era, and is further than the shard's log. A waited for an override, which would have adopted that store in place of the shard's.

**Cause.** The store's `ERA-` file counts overrides, and does not say which they were. Only a peer's memory of A's return told the two cases apart, and it is wrong in both.

**Fix.** A second file, `ERA-TERM-`, names the term in which the era began. That term is random, and messages already carried it. A store that has the sender's term stays. One that has only another term for that era is set aside for a peer that runs, and halts a shard that starts, as a disk with a log does. A replica that recovers learns the term with the override, since a blank disk may be the first to tell of it.

- The term is in a name, and not in the first file. That would need a block, and a store that a full disk has kept from naming its era is set aside. Earlier releases ignore the new file.
- Comparing the terms at every message would be wrong. A store can enter an era twice, by other terms, as [an adopted one did](an-adopted-store-entered-its-eras-again.md) beside blank disks. A store therefore keeps all its terms, and they are compared with a peer's only when its replica first hears of an override, and the store is ahead of the log.

The cost: a store of another branch without its log halts a shard that starts with it. There is one more empty file for each override, and no change of format. [One case is open](a-store-does-not-show-an-earlier-releases-override.md).

**Test.** `TestAStoreIsNotSetAsideForACopyThatHasMissedItsReturn`, `TestALongerStoreOfAnotherBranchIsSetAsideThoughItsReplicaHasRejoined`, `TestAStoreOfAnotherBranchHaltsAShardThatStarts` and `TestARefilledStoreShowsItsBranchAtOnce`. `TestAStoreThatEntersItsErasAgainStays` fails with the stricter rules.
Histories have since replaced this mechanism and its tests. The promise is now checked by `TestAnOverrideKeepsAStoreThatIsAheadOfEveryLog` and `TestAReseedOutlastsACrashAtAnyStep` and `TestADiskThatWasGivenUpIsSetAside`.
