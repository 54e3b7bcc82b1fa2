# Columns of times that were not in rising order put readings a day late

**Class:** wrong answer. **State:** fixed.

**Found by** a model that followed up leads in the code for files.

**How it showed.** Polars pivoted a meter that began at 10:00 into the columns 10:00 to 23:00 and 00:00 to 09:00, and 20 of 62 readings were a day late. With the newest first, 59 were.

**Cause.** Every column whose time was not after the first column's was taken for the next day, for the sake of gas days and of hours that end at 00:00.

**Fix.** Only columns that go once round the clock run into the next day, and import says so. Any other order is read by the names. A pivot makes such an order too, but then its first date has no readings after midnight, and import asks. The answer needed a flag, `--day-start`.
A pivot may have zeros in place of those empty cells, so import also asks unless the day begins as gas days and trading days do, from 22:00 to 09:00.
Asking for those too would stop the ones that went in rightly. A pivot that begins at such an hour and has no empty cell is still read as one of them, since nothing in it differs.

**Test.** `TestARowRunsPastMidnightOnlyIfItsColumnsShowIt` and `TestAColumnsNameGivesItsTimeWhereverItStands` in `internal/format/mapping`.
