# A mean so far counted time that had not come

**Class:** wrong answer. **State:** fixed. No release had it.

**Found by** an independent tester (a model).

**How it showed.** A point had been at 100 A all month, and at 1,000 A for a minute. `--month this --step 1mo --agg twa --lookback 31d` gave 728, where the mean so far was 100.1.

**Cause.** A sample held until the end of the range, which for the other aggregates may lie in the future without harm.

**Fix.** With `twa`, the command ends `today` and `this` at the present, and the manifest records that end. A server that used its own clock would give another answer at each resumption, and `--if-changed` would keep a half month for good, since no sample had changed. A range that the user ends in the future is kept, since forecasts lie there, and gets a warning.

**Test.** `TestTheMeanSoFarCountsNoTimeThatHasNotCome` in `internal/dev/e2e/planners`.
