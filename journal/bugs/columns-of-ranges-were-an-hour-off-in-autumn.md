# Columns of ranges were an hour off in autumn

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** With `--period 1h`, the column `17-18` was saved at 16:00 on the day when the clocks go back, with exit status 0. So was period 18 of a day that had only 24.

**Cause.** Such a name became the number of a period, and periods count elapsed time.

**Fix.** A range that spells times of day is read by the clock, unless the header goes on past 24:00. A long day with no more numbered periods than others gets a question.

**Test.** `TestAGeneratedSheetGivesItsSamplesOrNothing` in `internal/cli`.
