# Backups stay hidden once cbf88cf3 has added to an older catalog

**Class:** loss. **State:** fixed.

**Found by** its author, while fixing [the choice of the latest backup](catching-up-an-older-catalog-missed-cases.md).

**How it showed.** An older `catalog.json` is put back, and cbf88cf3 makes the next backup. The backups in between were never listed again. By the code, `--as-of` then gives an earlier one, and `--keep` removes them, however young. The same goes for a hidden backup that a wrong clock has dated before the copy's latest.

**Cause.** cbf88cf3 uses the hidden runs' numbers again, and the head can list only numbers that rise with time.

**Fix.** A restore [asks between such backups](../asking-between-backups.md), and `--keep` spares them until they are too old.

An earlier fix counted a manifest as a backup if the head listed one that had finished later and had no higher number. That missed the backups whose numbers cbf88cf3 had used up in failed runs, took a run that gave way for the latest backup if the head was older or lost, and saw nothing without the right to list.

**Test.** `TestBackupsThatAnOldProgramPassedOverAfterFailuresAreListed` and `TestKeepGoesByTheAgeOfDoubtfulBackups` in `internal/transfer/backup`, `TestWhichBackupARestoreTakes` in `internal/transfer/restore`, `TestARestoreAsksBetweenBackupsThatTheCatalogDoesNotOrder` in `internal/dev/e2e/backup`, and `TestARestoreThatMayNotListNeedsABackupsName` in `internal/dev/e2e/bucket`.
