# The column `0100` was read as hour 100

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested imports and exports independently.

**How it showed.** With the columns `0100` to `2400`, the readings of 2 November lay from 6 November to 10 February. Daily totals of 24 meters, `1001` to `1024`, became one series in December.

**Cause.** Any 24 numbered columns were hours, with no bound on the numbers.

**Fix.** Hours go up to 24. Larger numbers are times of day if they fall on usual steps and cover a day, or half of one if they have leading zeros, which the numbers of meters do not. Other numbered columns are a series each.

**Test.** `TestAColumnsNameGivesItsTimeWhereverItStands` and `TestOtherNumberedColumnsAreSeriesOrRaiseADoubt` in `internal/format/mapping`.
