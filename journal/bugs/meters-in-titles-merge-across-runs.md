# Meters that only titles name merge across runs

**Class:** wrong answer. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** Two files of `time,kw`, under the titles `Meter,12` and `Meter,13`, become one series if their times differ.

**Cause.** A title is passed over, and the cluster keeps none.

**Fix.** In part. Within one run, [import stops](sheets-lost-rows-labels-and-digits.md). Across runs it now asks if [the saved samples](../saved-samples-choose-between-readings.md) include others in the same series. A first import and its rerun need no flag.

**What stays open.** A title is passed over if the table seems to say whose it is. `Turbine 2` over a column `plant` has the shape of `Plant 3` over a column `inverter`. `Standort Nord` over `Wirkleistung,Blindleistung` has that of `Line Losses` over `Harbour,Mill`. Asking at those [stopped plain jobs](imports-fifth-repair-failed-both-ways.md).

**Test.** `TestMetersThatOnlyTitlesNameStayApartAcrossRuns` in `internal/dev/e2e/planners`. `TestASecondFileThatOnlyLooksPlainStops` is expected to fail.

**Cost.** The same meter's second file looks like another meter's first. A regular job with such a title and no label for it needs `--drop-label meter`.
