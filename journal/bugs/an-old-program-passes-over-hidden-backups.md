# Backups stay hidden once cbf88cf3 has added to an older catalog

**Class:** loss. **State:** open.

**Found by** its author, while fixing [the choice of the latest backup](catching-up-an-older-catalog-missed-cases.md).

**How it showed.** An older `catalog.json` is put back, and cbf88cf3 makes the next backup. The backups in between were never listed again. By the code, `--as-of` then gives an earlier one, and `--keep` removes them, however young. The same goes for a hidden backup that a wrong clock has dated before the copy's latest.

**Cause.** cbf88cf3 uses the hidden runs' numbers again, and the head can list only numbers that rise with time.

**Fix.** Only in part. A manifest counts as a backup if the head lists one that finished later and has no higher number. `--list`, `verify`, restores and `--keep` add those in memory. They are never stored, since holders and cbf88cf3's `--keep` go by numbers. For the same reason their days are written and not attached, and their restore permits no take-over.

**Still open.** If cbf88cf3's first runs fail, they use up numbers, and the hidden backups with those look like runs that gave way. Those must not be listed: one may write its manifest after `--keep` has removed its files. And without the right to list, no later manifest can be found.

**Test.** `TestBackupsThatAnOldProgramPassedOverAreListed` and `TestKeepGoesByTheAgeOfBackupsThatWerePassedOver` in `internal/transfer/backup` pass. `TestBackupsThatAnOldProgramPassedOverAfterFailuresAreListed` is expected to fail.
