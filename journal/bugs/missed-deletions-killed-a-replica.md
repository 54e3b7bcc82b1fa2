# A replica that had missed 300 deletions was killed at each start

**Class:** crash. **State:** fixed.

**Found by** a model that tested the store and the replicas independently.

**How it showed.** With nodes of 128 MiB, C was stopped during 300 deletions that each listed 10,000 meters. It was then killed at its cap in each of eight starts. A and B had peaked at 63 MiB.

**Cause.** Only the leader held deletions to their budget. A replica that caught up compiled and kept them all, and did so again at each start, from its manifest.

**Fix.** [Applying waits for the purges](../deletions-on-a-replica-that-lags.md#memory), at twice the leader's limit, and a manifest with too many is worked off in turns. Three smaller costs that grew with the backlog are now shared or charged.
The first version refused only scans meanwhile, and would have supplied deleted samples to a peer's mend.

**Test.** `TestASmallReplicaCatchesUpWithManyLongDeletions` in `internal/dev/e2e/edits`, and `TestAStoreThatCatchesUpWaitsForItsPurges` and `TestAManifestWithTooManyDeletionsIsWorkedOffInTurns` in `internal/storage/store`.
