# An old night of steps follows a rollback

**Class:** loss. **State:** fixed.

**Found by** the model that fixed the bugs around it, by reading.

**How it showed.** cbf88cf3 exports a night with steps, without `--if-changed`. The cluster is upgraded, and goes back to older disks. A refresh replaces the night by one with other values.

**Cause.** That night [records no log](../proving-continuity.md), so a rollback looks like a correction.

**Fix.** The job refuses. An export that records no log for a shard that it has read is replaced by other data only with `--overwrite`, and so is a table's night.

Nothing better is possible from what is recorded. One cluster has restarted and then had a correction. Another has gone back to disks from before one. Both show a cold start after the night's time and another value.
An earlier fix refused only a smaller export, to spare the operator. That guessed, and missed every rollback that changed values or that later writes had made up for. The comparison of sizes is gone.

The first draft of the refusal had three faults, which the comparison of sizes had hidden:

- A partial export has no log for the shard that it lacks, so the complete export that follows would have been refused. So would any export of `--shards` beside a dead shard that it does not read. Such shards now need no log.
- An empty export has nothing to lose, and needs none either.
- If the request for the cluster's logs failed, the draft took that for a source without logs, and replaced the night. Now only an answer without logs says so, or a 404 from a source that has no such route.

**Cost.** One `--overwrite` for each such night that has changed. A run with `--overwrite` also gives each fresh one a history, by writing one of its files again, so one run over `--last N` ends the matter. No other export does more work.

**Test.** `TestAnExportWithoutAHistoryKeepsItsValuesAfterARollback` and `TestOneOverwriteGivesAFreshExportAHistory` in `internal/transfer/export`, and `TestAnExportNeedsTheLogOfEachShardThatItHasRead` in `internal/format/files`.
