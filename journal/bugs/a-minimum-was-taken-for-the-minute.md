# A minimum was taken for the minute

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model), who used import as a planner would.

**How it showed.** In `date,hour,min,max,avg` no minimum was saved, and 05:00 lay at 05:45. `sec` beside `pri` was taken for seconds.

**Cause.** The name alone decided.

**Fix.** A short name is the minute only if its cells are all the steps of an hour, and no statistic stands beside it. Other whole numbers below 60 get a question, and `--time-column` can name them. Seconds need minutes.

**Test.** `TestImportScripts` in `internal/cli`, with `testdata/import/lookalikes`.

**Cost.** Irregular minutes under `min` need the flag.
