# Columns from 18:00 round to 17:00 need a flag

**Class:** promise. **State:** open.

**Found by** a model that tested the fixes to import independently.

**How it showed.** A row for each day with these 24 columns asks for `--day-start 18:00`. Nothing is saved. The last release read it rightly.

**Cause.** [A pivot](columns-out-of-order-moved-a-day.md) of a meter that began at 18:00 has the same columns, and its early hours belong to the row's own date.

**Fix.** None. To ask only if the first date has zeros after midnight was weighed, and not built: a pivot whose first date was dropped or filled in would be saved a day late.

**Test.** `TestColumnsOfAWholeDayFromTheEveningNeedNoFlag`, expected to fail, in `internal/format/mapping`.
