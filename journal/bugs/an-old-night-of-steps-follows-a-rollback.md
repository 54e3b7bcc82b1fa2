# An old night of steps follows a rollback

**Class:** loss. **State:** open.

**Found by** the model that fixed the bugs around it, by reading.

**How it showed.** cbf88cf3 exports a night with steps, without `--if-changed`. The cluster is upgraded, and goes back to older disks. A refresh replaces the night by one with other values.

**Cause.** That night [records no log](../proving-continuity.md), so a rollback looks like a correction.

**Fix.** None is possible from what is recorded. One cluster has restarted and then had a correction. Another has gone back to disks from before one. Both show a cold start after the night's time and another value, and the night names no entry of any log. Refusing every such refresh would need an operator for each stale night after the upgrade.

**Test.** `TestAnExportWithoutAHistoryKeepsItsValuesAfterARollback`, expected to fail.
