# Readings were taken for a spreadsheet's days

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model), who used import as a planner would.

**How it showed.** A transformer's column `T1` was left out on the one day on which it passed 30,000 kW, so the week's peak was 25,095 for 31,095. `U_T` and `day_ahead` went the same way.

**Cause.** Any word of a name, less its digits, could mean time, and `t` and `day` are such words. Two cells in the range of a spreadsheet's days did the rest.

**Fix.** Those short words make days only as a whole name. Numbers that are plainly named like a time, and do not repeat the row's, get a question.

**Test.** `TestImportScripts` in `internal/cli`, with `testdata/import/lookalikes`.

**Cost.** A second column of Unix times needs `--drop-label`, unless it repeats the time or is named as an end.
