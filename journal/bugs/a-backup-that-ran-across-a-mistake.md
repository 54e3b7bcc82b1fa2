# The manual's way to undo a mistake failed if a backup was under way

**Class:** loss. **State:** fixed.

**Found by** a model that tested the operator's tools independently.

**How it showed.** A backup was interrupted, a feeder was deleted by mistake, and the backup was resumed. The restore of all backups that began before the mistake gave 0 of the feeder's 1,000 samples, with exit status 0.

**Cause.** The manual's rule was wrong. An export is no snapshot, so it may show any edit from before its end.

**Fix.** The rule is now to leave out the backups that finished after the mistake. A manifest also shows whether some shard's last edit lies after the backup's start. If so, the restore counts the samples that this backup deletes or replaces, and names it with both of its times. It does not stop, as only the operator knows whether the edit was meant. `sluice restore --as-of` applies the rule by itself.

**Test.** `TestARestoreNamesABackupThatRanAcrossAnEdit` in `internal/transfer/upload`.
