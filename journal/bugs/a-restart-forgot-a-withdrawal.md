# A root forgot its withdrawals, and a held deletion erased a correction

**Class:** loss. **State:** fixed.

**Found by** a model that tested the store and the replicas independently.

**How it showed.** A deletion's attempt was withdrawn, and the data was corrected. The held copy then got 499, as it should. After a restart of the root it got 204, and the correction was deleted. The same happened after 4,096 other withdrawals.

**Cause.** Each query server kept only the last 4,096 withdrawals, in memory.

**Fix.** The list is [a part of each shard's state](../withdrawals-in-the-log.md), so restarts and refills carry it as they carry samples. Epochs bound it: a shard forgets a name only by refusing every attempt of that epoch. Forgetting after some days would have let a clock decide an answer.

**Test.** `TestAWithdrawalOutlastsEveryProcessAndDisk` and `TestAWithdrawalOutlastsAnyNumberOfOthers` in `internal/dev/e2e/edits`, and `TestAWithdrawalOutlastsCrashesAndRefills` in `internal/storage/replica`.
