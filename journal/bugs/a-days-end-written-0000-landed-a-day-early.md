# A day's end that was written 00:00 landed a day early

**Class:** wrong answer. **State:** fixed.

**Found by** a model that followed up leads in the code for files.

**How it showed.** Three days had rows from 01:00 to 23:00 and then 00:00, each under its own date. Three of 72 readings were 24 hours early, though the same hours as columns were right.

**Cause.** The time of day was added to the date, and nothing looked at the order of rows.

**Fix.** Import stops if a series' 00:00 is the very next row after the last of its own date, and `--day-start` settles it. The check runs on the sorted samples. On the rows as they come, one meter's 23:00 before the next meter's 00:00 would look the same.
A shuffled table shows nothing of the kind, and is read as it is written.

**Test.** `TestAMidnightBelowItsDaysLastRowRaisesADoubt` in `internal/transfer/upload`.
