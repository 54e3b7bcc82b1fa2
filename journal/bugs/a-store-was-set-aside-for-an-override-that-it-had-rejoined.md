# A store was set aside for an override that it had rejoined

**Class:** loss. **State:** fixed.

**Found by** a model that tested the store independently.

**How it showed.** An override once gave up A, which returned and was refilled. Later A lost its log, B was on an older copy or had been stopped, and C was empty. A moved its sound store to `overridden` at B's first message. After the next override, a complete export lacked the 9 writes that only that store had.

**Cause.** An override names its absent replica for good. That replica knew only by its log that it had dealt with it. So a log from before the override did the same harm as none. One from after the return did not.

**Fix.** The replica keeps its store if that has the override's era, the sender knows that the replica has recovered since, and the store is further than the sender's log. It is then treated as any other replica is. No format changes.

Two simpler rules failed. With the era alone, the store of another branch in the same era stayed: a short one was mixed with the shard's entries, and a long one kept the shard from getting ready. With the era and the recovery, the short one was still mixed in, if a blank disk had taken its place in between.

Two cases were left, and one of them was this fix's cost. [The term in which an era began](a-store-without-its-log-does-not-show-its-branch.md) has mended them since.

**Test.** `TestAStoreIsNotSetAsideForAnOverrideThatItHasRejoined`. `TestAStoreOfAnotherBranchIsSetAsideThoughItHasTheSameEra` and `TestAShorterStoreOfAnotherBranchIsSetAsideThoughItsReplicaHasRejoined` fail with the simpler rules.
Histories have since replaced this mechanism and its tests. The promise is now checked by `TestAnOverrideKeepsAStoreThatIsAheadOfEveryLog` and `TestADiskThatWasGivenUpIsSetAside`.
