# Sparse or slow readings seemed to be devices that take turns

**Class:** promise. **State:** fixed.

**Found by** a model that tested [the fix for numbered panels](numbers-of-panels-became-readings.md) independently.

**How it showed.** Import stopped at `time,temperature,battery` if the charge came in every fourth row, and at a slowly rising daily `room` with dates like `13.01.2025`. Both had gone in rightly before.

**Cause.** An empty cell counted as a device. And rows were ordered by the text of their dates, which puts the first of each month together, so that any slow change comes round evenly.

**Fix.** A column of which over a third is empty takes no turns, and rows are ordered by their parsed times. At first one empty cell was enough, and another tester showed that a row for an outage then hid real panels. A log of on and off under a name like `charger` still stops, since it looks just like two devices.

**Test.** `TestSparseOrSlowReadingsDoNotTakeTurns` in `internal/format/mapping`.
