# A daily table's samples moved to its `peak_time` or `runtime`

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the fixes to import and the files independently.

**How it showed.** `timestamp,peak_time,kwh` with `2026-01-13 00:00:00+00:00,17:15` was saved at 17:15, even with `--time-column timestamp`. Release 3d8839f had left the column out there, but had added it to a plain date.

**Cause.** Any column of clocks beside dates was their time of day, and [a fix](placeholder-days-were-missed-and-misjudged.md) had made more spellings of midnight count as dates.

**Fix.** Those spellings are whole times again. Beside plain dates, a column moves a row only if the user names it, its name is that of a time of day, or nothing else tells a quarter of the first rows apart. Otherwise the first row that it would move stops the import. A lone `--time-column` is moved by no other column, except by the periods that `--period` asks for.
The spellings that 3d8839f took for dates stay dates: leaving the column out there would silently change files that it read rightly. The price is a flag for a row a day with a time of day under an unknown name, and for commands that named only the date.

Of the finder's 1,238 generated tables, 173 were wrong, 271 stopped and 794 were right before this fix and the three others to times; after them 33, 371 and 834. Release 3d8839f has 230, 381 and 627. The 33 have ids like 1 and 2 under a name like `panel`, in rows that share no time, and all three read those as readings.

**Test.** `TestADaysOtherTimesMoveNoSample` and `TestAGivenTimeIsMovedByNoOtherColumn` in `internal/format/mapping`.
