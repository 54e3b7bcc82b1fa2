# Meters that only titles name merge across runs

**Class:** wrong answer. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** Two files of `time,kw`, under the titles `Meter,12` and `Meter,13`, become one series if their times differ.

**Cause.** A title is passed over, and the cluster keeps none.

**Fix.** In part. Within one run, [import stops](sheets-lost-rows-labels-and-digits.md). Across runs it now asks if [the saved samples](../saved-samples-choose-between-readings.md) include others in the same series. A first import and its rerun need no flag.

**What stays open.** A title is passed over if the table seems to say whose it is, unless [it would overwrite](imports-sixth-repair-has-gaps.md), and beside a meter even then. `Mill Substation` over a column `transformer` has the shape of a vendor's name. `Standort Nord` over `Wirkleistung,Blindleistung` has that of `Line Losses` over `Harbour,Mill`. Titles of only known words, like `Consumption` and `Generation`, are compared only within a run. `Active power` and `Reactive power` over one column `value` are told apart across runs only at the same times. `Substation 1` is passed over, even under `--replace`, if the only feeder of the table is also 1. Even within one run, titles merge that differ only in what looks like a period, as the names `May` and `June` do, and a file without a title joins any. Asking at those [stopped plain jobs](imports-fifth-repair-failed-both-ways.md).

**Test.** `TestMetersThatOnlyTitlesNameStayApartAcrossRuns` in `internal/dev/e2e/planners`. `TestASecondFileThatOnlyLooksPlainStops` and `TestTablesWhoseTitlesSeemToSayNothingDoNotMerge` are expected to fail.

**Cost.** The same meter's second file looks like another meter's first. A regular job with such a title and no label for it needs `--drop-label meter`.
