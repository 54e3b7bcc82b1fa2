# Columns of hours that began at 7 stayed on one date

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the fixes to import independently.

**How it showed.** With a row for each gas day and the columns `7` to `24` and `1` to `6`, six readings of each day were 24 hours early. So was the last under `1` to `23` and `0`. The same columns written like `07:00` were right.

**Cause.** Numbers of hours became times by a path of their own, which did not look for midnight.

**Fix.** They now take the path of other times of day.

**Test.** `TestHoursThatGoRoundTheClockRunIntoTheNextDay` in `internal/format/mapping`.
