# A shard that was down failed exports that did not read it

**Class:** outage. **State:** fixed. It was never released.

**Found by** an independent tester (a model).

**How it showed.** With `shard_by`, a repeated export of one meter read all its samples, waited, and asked for `--overwrite`.

**Cause.** The new check for a rollback demanded every shard's log, unless the job had `--shards`.

**Fix.** The client works out which shards its selectors reach, by the servers' function. The silence of another shard is excused. One that is known to have diverged still stops the job.

Treating such a job like one with `--shards` would have been shorter. But it would then pass while its own shard is on older disks and has no leader yet.

**Test.** `TestARepeatedExportNeedsOnlyTheShardsThatItReads` in `internal/transfer/export`.

**Cost.** The lineage does not say which shard is short of replicas. So for such a job, one replica's report of a log is enough. A job that adds to a table still waits for every shard.
