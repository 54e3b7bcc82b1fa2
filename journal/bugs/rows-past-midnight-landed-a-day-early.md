# Rows that ran past midnight under one date landed a day early

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the fixes to import independently.

**How it showed.** Three gas days had rows from 06:00 to 05:00, each under its own date. 18 of 72 readings were 24 hours early, with exit 0. So was each 00:00 that ended its day in a file with the newest row first.

**Cause.** [The check for a late 00:00](a-days-end-written-0000-landed-a-day-early.md) knew only one late row, and only rising order.

**Fix.** Import also stops if a date's earliest rows carry on, at the same pace, from its last, and watches both orders. The first version stopped a sound file with its days newest first and its hours oldest first, since it took the day before for the early rows. A dry run of three million rows took about 2.7 s of CPU in place of 2.4 s, on a busy machine. A file in which every day has a gap [needed another rule](a-gap-hid-that-a-day-ran-past-midnight.md).

**Test.** `TestRowsThatRunPastMidnightUnderOneDateRaiseADoubt`, `TestADaysEndAboveItsNewestRowRaisesADoubt` and `TestDaysAndHoursMayEachBeInEitherOrder` in `internal/transfer/upload`.
