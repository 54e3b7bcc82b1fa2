# Backups, nights and tables took a rollback for a deletion

**Class:** loss. **State:** fixed.

**Found by** two independent testers (models), on real processes.

**How it showed.** A cluster goes back to copies of its disks. The nightly job should refuse, but exits 0. A night and its table shrink from 480 rows to 120, and `--keep` removes the last backup with three days. Any of these was enough:

- Three or four restarts after the rollback.
- Copies from before four restarts.
- A job that began before the replicas were ready, or had a leader.
- A night with steps that was first made without `--if-changed`.

**Cause.** The jobs asked only whether two logs contradict each other. A log does not if it has forgotten the leap, if it is shorter, or if nobody has reported it. An export with steps recorded no log at all.
[An earlier fix](restarts-hide-a-rollback-from-a-restore.md) had covered the first case, but only for imports.

**Fix.** [One test](../proving-continuity.md) must say that each log holds the earlier one, and replicas keep every leap. Jobs wait while it cannot tell. Every export to a place records its logs.

Two more holes turned up on the way. An export without `--if-changed` replaced the same night with no check at all. And one that ran across a rollback recorded only the later log, so the next refresh passed.

A first version left a shard that was split off to its parent's word alone. An existing test wanted a contradiction in the new shard refused too, and it still is.
But that shard is compared only with its parent's leaps: a server that has yet to hear of a split records entries that the parent alone has.

The cost: a job waits up to `--retry-for` for a shard that shows a shorter log, or none. An export with steps makes two more small requests. After a loss, a plain export over the same time needs `--overwrite` once.

**Test.** `TestHolds` in `internal/model/continuity`. `TestAnExportIsReplacedOnlyByAClusterThatHoldsItsLog` and `TestAnExportThatSpansARollbackIsNotContinued` in `internal/transfer/export`.
`TestATableKeepsItsNightFromADoubtfulExport` in `internal/transfer/lake`. `TestAReplicaWithoutALogDoesNotSpeakForItsShard` in `internal/httpapi/status`. `TestNightlyJobsTellARollbackFromManyRestarts` in `internal/dev/e2e/backup`.
