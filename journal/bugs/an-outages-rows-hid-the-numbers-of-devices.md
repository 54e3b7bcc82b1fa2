# The empty rows of an outage hid the numbers of devices

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested import independently.

**How it showed.** `time,inverter,kw`, with three inverters in turn, gave one `kw` that mixed them, with exit status 0. It took one empty row saved by pandas, one row of `NaN`, or empty rows at night.

**Cause.** A NaN makes the column one of floats, and only integers were [checked for turns](numbers-of-panels-became-readings.md). A column of which over a third was empty [counted as a sparse reading](sparse-readings-seemed-to-take-turns.md), even if the readings were missing too.

**Fix.** Floats that are all whole are checked as well. A column is sparse only if it is so beside every other column of numbers, and an empty cell is nobody's turn.
That alone stopped 33 of 1,391 generated sound tables with gaps. They had a few rows a day, in which the readings of day and night take turns. So floats or sparse numbers that come at 2 to 12 times of day must be 1 to N, and then none of the tables stops for this. Floats that are just 0 and one number above 2, as a charger's power is, are readings too. Devices with other numbers and so slow a rhythm are [still misread](numbers-of-devices-that-nothing-shows.md).
`--label-column` keeps a cell as it is written, so pandas's CSV gives `inverter="1.0"` and its Parquet `"1"`. Changing that would split series that users have.

**Test.** `TestTheRowsOfAnOutageHideNoDevices`, `TestReadingsWithGapsDoNotTakeTurns` and `TestFloatsOfDayAndNightDoNotTakeTurns` in `internal/format/mapping`.
