# A time after a dash, and a folder of a day, were dropped

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model), who used import as a planner would.

**How it showed.** `16.11.2026 - 17:30` was saved at midnight, and the rows of `year=2026/month=11/dd=16` on 1 November.

**Cause.** What followed a dash was an interval's end, and was never looked at. A year and a month were taken without a day, even beside times of day.

**Fix.** After a date and a dash comes a date or a time, or the cell is refused. `dd` and `date` give the day, and times of day without a day are refused.

**Test.** `TestImportScripts` in `internal/cli`, with `testdata/import/clocks`.

**Cost.** A monthly profile by hour needs `--time-column hour`.
