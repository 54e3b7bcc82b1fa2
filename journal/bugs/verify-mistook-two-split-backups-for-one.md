# `verify` mistook two split backups for one

**Class:** promise. **State:** fixed.

**Found by** a model that tested the fixes to import and the files independently.

**How it showed.** Two split backups of 3d8839f in one folder failed with "overlap". Two of today's that were below `--min-series` were told to export a part again.

**Cause.** Old parts name no plan, so all fell into one job. And when every job failed, the error was that of taking all as one.

**Fix.** A native part without a plan joins no job that has some of its keys already. If any job's parts do join, the first job's own error is shown.

**Test.** `TestBackupsWhosePartsNameNoPlanAreJobsOfTheirOwn` in `internal/format/files`, and `TestVerifyTakesAFolderOfSeveralJobs` in `internal/dev/e2e/nightly`.
