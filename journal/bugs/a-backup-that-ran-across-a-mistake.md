# The manual's way to undo a mistake failed if a backup was under way

**Class:** loss. **State:** fixed.

**Found by** a model that tested the operator's tools independently.

**How it showed.** A backup was interrupted, a feeder was deleted by mistake, and the backup was resumed. The restore of all backups that began before the mistake gave 0 of the feeder's 1,000 samples, with exit status 0.

**Cause.** The manual's rule was wrong. An export is no snapshot, so it may show any edit from before its end.

**Fix.** The rule is now to leave out the backups that finished after the mistake. `sluice restore --as-of` applies that rule by itself. While exports were the only backups, `import` also named one that had run across an edit; [it no longer does](../restoring-through-the-log.md#exports-as-backups).

**Test.** `TestTheManualsBackupAndItsRunbookForALostSite` in `internal/dev/e2e/bucket`.
