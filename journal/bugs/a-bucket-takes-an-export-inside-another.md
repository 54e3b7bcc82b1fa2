# A bucket took an export inside another

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A job wrote hourly steps to `night/DAY/hourly`. Readers of `night/DAY` then counted 960 rows for 480, and that night could not be refreshed.

**Cause.** Only local paths were checked for a manifest above them. The same went for `--table` and `--series-out`.

**Fix.** Before it writes, a job reads `_manifest.json` in each prefix above its outputs, one request each. It stops at the first that its rights do not reach, since the manual's policy grants only the job's own prefix.

**Test.** `TestABucketTakesNoExportInsideAnother` in `internal/dev/e2e/bucket`.
