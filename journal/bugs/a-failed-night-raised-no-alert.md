# A failed night raised no alert

**Class:** promise. **State:** fixed.

**Found by** a model that followed the manual as an operator and a planner.

**How it showed.** With two replicas of a shard dead, the `--in-cluster` night failed. No counter of exports and no root's log showed it, and `SluiceExportsFailing` stayed silent. So it did for a failed `--min-samples`.

**Cause.** Roots counted requests to `/api/v1/export`. The first job makes none, and every request of the second succeeds.

**Fix.** [The client tells a root how its job has ended](../the-client-reports-its-job.md). A report can be lost, so `SluiceExportOverdue` also watches the last success of a job with a `--name`. The workers' counters would not do, since tasks fail in jobs that succeed.

**Test.** `TestTheServersHearHowEachJobEnds` in `internal/dev/e2e/nightly`.
