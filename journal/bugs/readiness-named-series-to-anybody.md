# Readiness named series to anybody

**Class:** security. **State:** fixed.

**Found by** an independent tester (a model), in release cb4f9845.

**How it showed.** While a replica could not mend some damage, its `/-/ready` gave the labels of two stored series, without a token.

**Cause.** The error of the mend named the range of keys, and became the reason of the replica's state. That reason is public, and queries quote it in their errors. A difference between replicas was reported in the same way.

**Fix.** No error of a mend, a refill or an archived file names a series. The replica's status has the ranges in fields of their own, which only `sluice status` shows.

**Test.** `TestAnExportOfWhatNoReplicaCanReadFailsAlsoAfterAnEdit` in `internal/dev/e2e/replicas`, and each test of `internal/storage/replica` that awaits damage which cannot be mended.
