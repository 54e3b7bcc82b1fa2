# One lost archived file stopped all backups

**Class:** hang. **State:** fixed. It was never released.

**Found by** a model that tested backups and the archive as an operator would.

**How it showed.** The archive lost a day's file, and a sample of that day was corrected. Every later backup failed, so no new day had one. Restoring that day from a second backup reported it as saved, and mended nothing.

**Cause.** A run published all days or none. And a restore skipped a day by its tally, which a stub keeps without its file.

**Fix.** Such a day stays as the last backup has it. The manifest records that, the run removes nothing, and it and any restore of that day exit with 1. A restore into a cluster with an archive skips no day, and so meets the missing file. A repeated one therefore sends everything again.

**Test.** `TestAChangedDayThatTheArchiveHasLostKeepsNoOtherOutOfTheBackups` and `TestRestoringADayThatTheArchiveHasLostDoesNotPassForARepair` in `internal/dev/e2e/bucket`.
