# A gap in each day hid that the days ran past midnight

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the fixes to import independently.

**How it showed.** Three days had rows from 01:00 to 00:00, each without 22:00 or 23:00. Each 00:00 was saved a day early, with exit 0. So were the early hours of gas days with any gap, of nights from 18:00, and of times under `time (UTC+1)`. The same check stopped two of nine sound tables with shuffled rows, which the last release took.

**Cause.** [The check](rows-past-midnight-landed-a-day-early.md) had two rules about the pace of rows, which a gap breaks. It judged each date alone, so among many shuffled dates one matched by chance. It also looked for midnight in the zone of `--tz` alone.

**Fix.** One rule replaces both. A date is rotated if its rows are in order but for the earliest, which follow the last. Import counts each file's ordered, rotated and shuffled dates, and stops if the rotated are over twice the shuffled, unless rows that came late explain them.
A first version counted any rotation of three rows, and stopped shuffled tables, since every order of three is sorted or rotated. Three rows now count only if they end at 00:00.

**Test.** `TestADayWithAGapStillShowsThatItRunsPastMidnight` and `TestShuffledOrLateRowsDoNotRunPastMidnight` in `internal/transfer/upload`.
