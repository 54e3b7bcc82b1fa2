# A backup failed on a root that had not heard of a growth

**Class:** hang. **State:** fixed. It was never released.

**Found by** a model that checked the cluster's promises under faults.

**How it showed.** After a power cut, `sluice backup` exited with 1 at once, since its root knew of fewer shards than the last backup had.

**Cause.** That error says that a later try may tell, but nothing tried again.

**Fix.** The run asks for up to `--retry-for`, at its start and before it publishes.

**Test.** `TestABackupWaitsForARootToHearOfAGrowth` in `internal/dev/e2e/backup`.
