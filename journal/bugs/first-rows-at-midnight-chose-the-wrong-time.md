# A large file that began at midnight was timed by the wrong column

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested imports and exports independently.

**How it showed.** A day of 60,000 meters, ordered by time, had `timestamp` and `received_at`. All 180,000 samples were saved at `received_at`, over a day late. With `interval_start` and `interval_end` they were 15 minutes late. With 100 meters both were right.

**Cause.** The first 2 MB were all at 00:00, so the column was taken for dates that a program wrote as times. Any column with times of day then won, before names were looked at.

**Fix.** A column that is written with a time of day keeps the right of its name, whatever that time is. An interval's start, or the time in UTC, wins if it moves in step with the other column. Where no name decides, the column of midnights must stay at midnight in all later rows, or import asks.
Three other choices rested on the first rows alone, and are now checked in every row: between two columns that are equal there, between a range and an offset, and of columns like `01:00` for times of day.
A time of receipt also won over a column of dates by differing from meter to meter. Rows are now counted within each meter.

**Test.** `TestFirstRowsAtMidnightDoNotChangeWhichColumnIsTheTime` and `TestATimeThatDiffersOnlyFromMeterToMeterDoesNotWinOverTheDate` in `internal/format/mapping`.
