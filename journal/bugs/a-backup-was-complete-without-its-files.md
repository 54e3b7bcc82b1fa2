# A backup was complete without its files

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** An old day's file was gone. The next run said "complete", and `--keep` removed the last backup that had the day. `verify` also passed a backup that lacked a day's changes, because the archive had failed.

**Cause.** A day with an unchanged tally was taken over unseen, and `--keep` looked only for files that were too many. `verify` never read the manifest's list of such days.

**Fix.** Every run lists each day's folder, and writes anew the files that are missing or have another size, or the whole day if its list is lost. `--keep` first reads back the files that replace those it would remove. `verify` names the days that are behind. [The design](../one-bad-file.md) has the reasons.

**Test.** `TestABackupWritesAnewWhatTheLastOneHasLost` and `TestKeepRemovesNoBackupWhoseSuccessorIsDamaged` in `internal/dev/e2e/backup`, each with a mutant. `TestAChangedDayThatTheArchiveHasLostKeepsNoOtherOutOfTheBackups` in `internal/dev/e2e/bucket`.

**Cost.** A read and a listing for each day. An unchanged backup of 366 days of one shard took 1.4 to 2.0 s, and 0.5 to 0.6 before, with MinIO on loopback and a load of 280 on 32 cores. `--keep` reads each rewritten file once.
