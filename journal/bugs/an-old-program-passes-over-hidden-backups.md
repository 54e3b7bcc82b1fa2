# Backups stay hidden once cbf88cf3 has added to an older catalog

**Class:** loss. **State:** open.

**Found by** its author, while fixing [the choice of the latest backup](catching-up-an-older-catalog-missed-cases.md).

**How it showed.** An older `catalog.json` is put back, and cbf88cf3 makes the next backup. The backups in between are never listed again. By the code, `--as-of` then gives an earlier one, and `--keep` removes them, however young. The same goes for a hidden backup that a wrong clock has dated before the copy's latest.

**Cause.** cbf88cf3 uses the hidden runs' numbers again, and the head can list only numbers that rise with time.

**Fix.** None. Holders, gaps and restores would have to name backups by something other than their numbers.

**Test.** `TestBackupsThatAnOldProgramPassedOverAreListed` in `internal/transfer/backup`, expected to fail.
