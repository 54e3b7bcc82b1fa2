# A failing bucket delayed the reads and writes of local days

**Class:** hang. **State:** fixed. It was never released.

**Found by** the model that wrote the archive.

**How it showed.** Forty queries on a slow bucket held all of a root's places. Late writes to local days waited 3 s when an outage began. A leader without credentials refused writes to archived days for good. The status showed none of it.

**Cause.** Work for the bucket shared its queues with all other work, and only a read found out that it failed.

**Fix.** [Each has its own](../stubs-for-archived-days.md#a-dead-bucket).

**Test.** `TestQueriesThatWaitForASlowArchiveLeaveTheirPlacesAndMemory` and `TestTheStatusAndTheMetricsShowAnArchiveThatNobodyCanRead` in `internal/dev/e2e/bucket`; `TestAHungBucketFailsOnlyTheWritesThatNeedIt` and `TestALeaderThatAloneCannotReadTheArchiveHandsOver` in `internal/storage/replica`.
