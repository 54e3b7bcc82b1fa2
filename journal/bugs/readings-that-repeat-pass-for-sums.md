# Readings that repeat pass for sums

**Class:** loss. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** With `--skip-untimed`, import dropped readings and exited with 0, as release cb4f9845 does. In one table they were zeros without a time, after other zeros. In another they were a series `Total incomer` under merged dates, which equalled the one feeder above it.

**Cause,** from reading. `addsUp` and `isSumOf` in `internal/importer/mapping` take a row for a total if it has the sum of the readings above. That proves nothing where those are zeros, or there is only one.

**Fix.** None was tried, since it was found minutes before the release. True totals of such rows look the same, so import would have to ask.

**Test.** `TestAReadingThatEqualsTheOneAboveIsNoSum` in `internal/importer` is expected to fail. It shows the zeros.
