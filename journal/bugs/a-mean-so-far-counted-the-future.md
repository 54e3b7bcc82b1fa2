# A mean so far counted time that had not come

**Class:** wrong answer. **State:** fixed. No release had it.

**Found by** an independent tester (a model).

**How it showed.** A point had been at 100 A all month, and at 1,000 A for a minute. `--month this --step 1mo --agg twa --lookback 31d` gave 728, where the mean so far was 100.1.

**Cause.** A sample held until the end of the range, which for the other aggregates may lie in the future without harm.

**Fix.** The range of `twa` ends at the present at the latest, and one that begins later is refused. The command and the Go client fix that end before their first request, so all ranges, tasks and retries agree on it, and the manifest records it. A later run has a later end, so `--if-changed` writes it again although no sample has changed, and `--resume` starts again. The server applies the same rule to plain HTTP.

The first fix did this only for `today` and `this`. It kept an explicit end, since forecasts lie in the future, and printed a warning, which left `--all-time`, HTTP and the Go client wrong. A rule for each series, by which samples from the future hold and others don't, would bring the fault back for any meter whose clock is a second fast. Forecasts come at even steps, so `avg` serves them.

**Test.** `TestTheMeanSoFarCountsNoTimeThatHasNotCome` and `TestATimeWeightedMeanEndsAtThePresent` in `internal/dev/e2e/planners`.
