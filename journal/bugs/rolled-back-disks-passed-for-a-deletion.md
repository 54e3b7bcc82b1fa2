# A restore took the loss on rolled-back or replaced disks for a deletion

**Class:** loss. **State:** fixed.

**Found by** the model that wrote the lineage, which listed it as a limit.

**How it showed.** Three disks of a shard go back to a copy, and a backup follows. The restore of all backups leaves out what the copy lacked, with exit status 0.

**Cause.** The only sign of a loss was a time in a file beside the store. A copy keeps the old time, and a refilled disk has none.

**Fix.** A manifest has each shard's era and the random leaps of its term, which are replicated with the log. Two backups whose logs cannot be one history have a loss between them. A replica remembers only its first leap and the last three, so a rollback that is followed by three more restarts of the whole shard before the next backup may still pass.

**Test.** `TestABackupOfDisksThatWereRolledBackSupersedesNothingThatWasLost` in `internal/dev/e2e/backup`. `TestARestoreNeverGuesses` in `internal/transfer/upload`.
