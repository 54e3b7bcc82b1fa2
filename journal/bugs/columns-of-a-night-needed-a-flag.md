# Columns from 18:00 to 06:00 needed a flag

**Class:** promise. **State:** fixed.

**Found by** a model that tested the fixes to import independently.

**How it showed.** A row for each night asked for `--day-start`. The last release read it rightly.

**Cause.** Import asked about every row that runs past midnight from an unusual start, [for fear of a pivot](columns-out-of-order-moved-a-day.md).

**Fix.** It asks only if the columns fill the day, as those of such a pivot do.

**Test.** `TestColumnsOfANightRunIntoTheNextDay` in `internal/format/mapping`.
