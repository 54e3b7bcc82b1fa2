# Empty old days failed a minimum that was set later

**Class:** promise. **State:** fixed.

**Found by** a model that ran the nightly job on real clusters, before its release.

**How it showed.** A new job with `--last 14` wrote empty nights for the days before the data began. Once `--min-series` was added, it failed for each of them every night, though the manual says that such days are passed over.

**Cause.** The check of a fresh export had its own copy of the minimum, which did not tell an empty day from a small one.

**Fix.** Both use `checkMinimum`.

**Test.** `TestEmptyOldDaysStayHarmlessOnceAMinimumIsSet` in `internal/dev/e2e/nightly`.
