# A day that the archive had lost could not be replaced from a second backup

**Class:** hang. **State:** fixed.

**Found by** a model that followed the manual of backups as an operator, and had not written the code.

**How it showed.** After damage to one archived file, `--rewrite` failed, and a restore from the second backup skipped the day, whose tally was still right. With `--replace` the day stayed unreadable, and every later backup failed too. `sluice delete` refused, since it could not count.

**Cause.** Only a deletion of the whole day drops stubs without reading their chunks, and the command read them first.

**Fix.** The reason now travels up the tree, and `delete` goes on without a count, as it does for a contested sample. The manual has the steps. They include a backup before the restore, or the replicas would trade the restored day for the same damaged file.

**Test.** `TestADayThatTheArchiveHasLostComesBackFromASecondBackup` in `internal/dev/e2e/bucket`.
