# A few sums replaced readings

**Class:** lost data. **State:** fixed for copies that keep the column `series_id`. It came with 05ab16e9, and cb4f9845 compares no table at all.

**Found by** an independent tester (a model), in the fix for [refused corrections](import-refused-ordinary-pieces-and-corrections.md).

**How it showed.** Another program saved a CSV export of one or two days' sums again. `import --replace` then overwrote each meter's reading of midnight, and exited with 0.

**Cause.** Rows of an export passed for a person's corrections if all their times were saved and were not evenly spaced. That holds for any one or two steps of a meter that is read at each step's start, and for more steps around an outage.

**Fix.** The exception is gone. Narrowing it to several series or to times other than midnight would still let one meter's hourly sum pass, which has the same bytes as a corrected row. The price is that such a row needs `--as-raw`, unless it leaves out `series_id`.

**Test.** `TestAFewSumsReplaceNoReadings` in `internal/dev/e2e/planners`. The exported row of `TestAFewRowsWithLabelsNeedNoFlag` now has `--as-raw`.
