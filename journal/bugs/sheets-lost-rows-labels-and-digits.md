# Sheets lost rows, labels and digits

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model), who used import as a planner would.

**How it showed.** All with exit status 0. Rows under a merged cell became another series. Meters named only in titles, or in skipped rows, merged. `--skip-untimed` skipped a second header, and rows dated `Mär`. Columns of dates became metrics. `(1.5)` and `No Data` became labels. `day` beside `night` was left out. An unquoted `1,025.5` before an empty cell was saved as 1.

**Cause.** Each time, what spoke against the first reading was thrown away.

**Fix.** Each stops. A column named like a part of the time is left out only if it equals that part. See [A second reading is a question](../a-second-reading-is-a-question.md), which also says what no file shows.

**Test.** `TestImportScripts` in `internal/cli`, with `testdata/import/sheets` and `lookalikes`.

**Cost.** A label that is rightly empty in some rows of a series needs `--label-column`.
