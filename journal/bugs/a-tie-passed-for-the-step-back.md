# Two rows of one time passed for the clocks' step back

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model). 94bc2de8 has it too.

**How it showed.** A half-hourly sheet was sorted by its time, and lacked one row of autumn's repeated hour. Import saved up to three readings an hour off, with exit status 0. With all its rows, the sheet was refused.

**Cause.** `01:00`, `01:00`, `01:30` has just one place where the time does not rise, and import took that for the step back. It asked about such a tie only if the hour had no other rows.

**Fix.** It asks about any tie, and `--repeated-hour rows` answers.

**Test.** `TestATieInTheRepeatedHourIsNoStepBack` in `internal/importer`.
