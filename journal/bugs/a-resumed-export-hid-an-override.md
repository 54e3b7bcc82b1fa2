# A resumed export exited with 0 after an override

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** After an override that nobody had acknowledged, a job was killed between reading and publishing. Its second try exited with 0 in place of 3.

**Cause.** Only a stream's end set that status, and the second try had none. Its comparison with the cluster dropped the warnings.

**Fix.** The comparison's warnings count, and go into the manifest. A run that has nothing left to read, and cannot compare, goes by what the first was told.

**Test.** `TestAResumedExportWithNothingToReadStillMeetsALoss` in `internal/dev/e2e/replicas`.
