# Columns of periods were timed by their position

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested imports and exports independently.

**How it showed.** DuckDB's `PIVOT` orders columns 1, 10, 11 and so on. With `--period 30m`, 47 of 48 readings lay at another time. With one column missing, 43 of 47 did.

**Cause.** The number in the name was parsed, and then the column's position was used.

**Fix.** The name gives the period, counted from 0 if there is a 0. Names like `0030`, and minutes of the day, had been right by position, so they are divided by the period. A number that fits no day is refused, and so are two sets of such columns.

**Test.** `TestAColumnsNameGivesItsTimeWhereverItStands` in `internal/format/mapping`.
