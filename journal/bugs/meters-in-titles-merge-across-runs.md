# Meters that only titles name merge across runs

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Two files of `time,kw`, under the titles `Meter,12` and `Meter,13`, become one series if their times differ.

**Cause.** A title is passed over, and the cluster keeps none.

**Fix.** Within one run, [import stops](sheets-lost-rows-labels-and-digits.md). Across runs it now asks if [the saved samples](../saved-samples-choose-between-readings.md) include others in the same series. A first import and its rerun need no flag.

**Test.** `TestMetersThatOnlyTitlesNameStayApartAcrossRuns` in `internal/dev/e2e/planners`.

**Cost.** The same meter's second file looks like another meter's first. A regular job with such a title and no label for it needs `--drop-label meter`.
