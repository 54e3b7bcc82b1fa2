# Empty cells passed for a long day's last hour

**Class:** wrong answer. **State:** fixed for empty cells, and open for another series that has the hour.

**Found by** an independent tester (a model).

**How it showed.** Periods that follow the clock were saved an hour early from the change on, if the table had empty cells for the 25th hour.

**Cause.** The check of long days counted periods without a reading, and counts those of all series together.

**Fix.** A period beyond 24 hours counts only with a reading.

**Test.** `TestEmptyCellsDoNotMakeALongDay` in `internal/importer`. `TestEachSeriesOfALongDayHasItsPeriodsChecked` is an expected failure.
