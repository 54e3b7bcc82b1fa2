# A few times of day were taken for series

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model), who set out to break [import's new questions](../a-second-reading-is-a-question.md).

**How it showed.** The correction `date,meter,12:00` overwrote midnight. `HE17,HE18` made two new series.

**Cause.** Columns were times of day only if there were enough of them.

**Fix.** If all the readings have names that would be times in a whole day, such as `12:00`, `HE17` or `0015`, import asks. Taking the first two for times unasked was [undone](imports-second-repair-misread-plain-tables.md).

**Test.** `TestSomeColumnsOfADayAreReadAsAllAreOrAskedAbout` in `internal/transfer/upload`.

**Cost.** Daily tables of only `Temp 9:00,Temp 15:00` and the like need `--value-column`.
