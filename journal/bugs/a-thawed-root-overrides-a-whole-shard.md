# A thawed root overrides a whole shard

**Class:** promise. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A root that pauses during `override` can give up a replica that has returned meanwhile.

**Cause.** It notes the map's revision only after its survey, and reuses that survey for each try.

**Fix.** Each try notes the row's revision, and then surveys the shard anew. The map records the reseed only at that revision.
A replica that returns from a partition raises no revision, so one that was waiting also refuses the freeze once it serves.
A server that has stood still for 3 s gives the override up, since a new survey might find a later disaster than the operator has seen.

The first version believed each new survey at once. Replicas that had just restarted to join a history then seemed to need nothing, and `TestOneOverrideSufficesWhenAllDisksAreLostAgain` failed. They now get time to find out.
That test then still failed in one run of 20: a try that was voided after its freeze waited for the thaw, and ran out of time. While its own freeze holds, and no replica has come or gone, it now tries again at once.

**Test.** `TestAnOverrideThatWasHeldUpLeavesAWholeShardAlone` and `TestAVoidedOverrideDoesNotWaitForItsOwnFreeze` in `internal/storage/replica`.

**Cost.** A read of the map for each named shard, and a survey for each further try.
