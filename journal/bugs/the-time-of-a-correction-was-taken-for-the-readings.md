# `CORRECTED_DATE` was taken for the time of a reading

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tried files as people save them.

**How it showed.** A file with `READ_DATE` and `CORRECTED_DATE` landed a day late, with exit status 0. Another, with `FROM_TIME` too, was refused for duplicates, and the `--duplicates` that it advised kept one reading a day.

**Cause.** A column with a time of day won over one of dates, by content alone.

**Fix.** [A name that speaks of the record loses](../what-a-column-is.md#what-made-up-files-showed). For names in other languages, import asks if the other column tells as many rows apart and gives other days.

**Test.** `TestTheTimeOfACorrectionIsNotThatOfItsReading` in `internal/format/mapping`.
