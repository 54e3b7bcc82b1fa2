# A backup in a bucket never noted the logs at its start

**Class:** loss. **State:** fixed.

**Found by** a model that tested the operator's tools independently.

**How it showed.** A backup to a bucket was interrupted, the cluster went back to copies of its disks, and the backup was resumed. It had the only copy of 14,400 samples. A restore with the next backup left them out, with exit status 0. In a local folder it asked. Clocks alone ordered backups in buckets, too.

**Cause.** The logs were noted where a job without lanes gets them. A job for a bucket gets its lanes earlier, before it takes the place over.

**Fix.** The function that makes the lanes notes the logs. A start can also be unknown because no server answered within a second, or an earlier release made the first run. If such a backup is resumed without being compared, its manifest now says that it may have forked.

**Test.** `TestABackupInABucketNotesTheLogsAtItsStart` in `internal/dev/e2e/bucket`. `TestABackupThatKnowsNoStartMayHaveForked` in `internal/transfer/export`.
