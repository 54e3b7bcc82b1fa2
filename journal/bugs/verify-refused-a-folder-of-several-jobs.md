# Verify refused a folder of backups if one was split

**Class:** promise. **State:** fixed.

**Found by** a model that tested the operator's tools independently.

**How it showed.** The manual's `sluice verify backup` exited with 1 for a split full backup beside a daily one.

**Cause.** Once any export was a part, all had to join into one job.

**Fix.** Exports are sorted into jobs, and each split job must be whole. Two runs of one query still fail, since a folder's readers would count the rows twice, unless they are native files.

**Test.** `TestVerifyTakesAFolderOfSeveralJobs` in `internal/dev/e2e/nightly`.
