# A time of day written in 1899 overruled the column of dates

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the clients independently.

**How it showed.** Rows like `2027-01-04,1899-12-30 00:15:00,1.5`, as Access writes them, were all saved on 1899-12-30, with exit 0. So were those of pandas on 1900-01-01, and of JDBC on 1970-01-01.

**Cause.** A column named `time` that has dates and times of day is preferred to all others.

**Fix.** A column whose first rows all lie on such a day holds times of day, if another has the dates. A later row of another day is an error. A date of the row's record or of the meter does not count, so a simulation that begins in 1970 still goes in.

**Test.** `TestAPlaceholderDayGivesWayToTheDates` in `internal/format/mapping`.
