# A counter named `lifetime_wh` was taken for the time

**Class:** wrong answer. **State:** fixed.

**Found by** a model that followed up leads in the code for files.

**How it showed.** An inverter's log had `date,time,kw,lifetime_wh`, with the counter at 1.2 GWh. Its 24 readings of November 2026 were saved in January 2008. In another file, `realtime_load` at 42,000 was left out as a time.

**Cause.** Any name that contained "time" made a column of times, if its numbers lay in the range of Unix times or of a spreadsheet's days.

**Fix.** A list of such words would miss `run_time` and `operating_time`, so the cells decide. Unless the name plainly says when, its numbers are times only if they lie near the dates of their own rows: within 400 days, or one day if the name has a unit or they would be a spreadsheet's days. Where no column is plainly the time, import asks.
The price is that Unix times of long ago, under a name like `install_time`, are now treated as any other numbers.

**Test.** `TestReadingsThatLookLikeTimesAreReadings` in `internal/format/mapping`.
