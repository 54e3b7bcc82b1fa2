# A thawed root overrides a whole shard

**Class:** promise. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** A root that pauses during `override` can give up a replica that has returned meanwhile.

**Cause.** It notes the map's revision only after its survey, and reuses that survey for each try.

**Fix.** None has been tried for what is open.

**Test.** Expected to fail: `TestAnOverrideThatWasHeldUpLeavesAWholeShardAlone`.
