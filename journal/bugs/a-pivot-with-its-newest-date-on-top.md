# A pivot with its newest date on top was saved a day late

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the operator's tools independently.

**How it showed.** The columns ran from `18:00` to `17:00`, because the readings had begun at 18:00. Sorted oldest first, import asked. Newest first, it saved all hours before 18:00 a day late.

**Cause.** The sign of such a pivot is on its earliest date, and import looked at the first row's.

**Fix.** It looks at the earliest date of the first rows. If those are not the whole table, and do not begin with that date, a day from the evening needs `--day-start`.

**Test.** `TestAPivotIsRecognisedInAnyOrderOfItsRows` in `internal/format/mapping`.
