# An old disk with other damage kept the samples that were given up

**Class:** wrong answer, in no release. **State:** fixed.

**Found by** a model that read [the rule for giving up samples](../giving-up-damaged-samples.md) beside its code.

**How it showed.** In the simulation only. After an override of damage, C went back to an older disk, which had the lost samples and a damaged chunk of another day. A had lost that chunk too, and asked C before C had caught up. C then kept the samples that its peers had dropped.

**Cause.** A replica that has told a peer of its damage passes a logged loss without a refill, since it takes part in that loss. A request for an exact copy did not say how many losses the asker had passed, so C counted itself in for one that was long over.

**Fix.** Every request says so. A store that has missed a loss still supplies exact copies, but where it cannot, it answers that it is out of step.

**Test.** `TestADiskFromBeforeALossIsRefilledThoughAPeerHasMetItsOtherDamage` in `internal/storage/replica`.
