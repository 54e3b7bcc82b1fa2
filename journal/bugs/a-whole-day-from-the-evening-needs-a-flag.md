# Columns from 18:00 round to 17:00 need a flag

**Class:** promise. **State:** fixed.

**Found by** a model that tested the fixes to import independently.

**How it showed.** A row for each day with these 24 columns asks for `--day-start 18:00`. Nothing is saved. The last release read it rightly.

**Cause.** [A pivot](columns-out-of-order-moved-a-day.md) of a meter that began at 18:00 has the same columns, and its early hours belong to the row's own date.

**Fix.** Trading days begin at 17:00 or 18:00, so a start from 17:00 on is now as usual as one from 22:00. Import still asks if the first date's cells after midnight are empty or all alike, as a pivot's are when they have been filled in. The price: a pivot from the evening whose first date was dropped is read as running into the next day, as the last release read it, and import says so. A start after 09:00 and before 17:00 still asks, since meters are mostly installed then, and few days begin then.

**Test.** `TestColumnsOfAWholeDayFromTheEveningNeedNoFlag` and `TestAPivotFromTheEveningThatWasFilledInNeedsTheFlag` in `internal/format/mapping`.
