# A row of units replaced the header

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model), who used import as a planner would.

**How it showed.** Under `Start,Harbour,Mill Road`, the row `UTC,kW,kW` became the header. The series `kW` was one feeder on Monday, and another on Tuesday.

**Cause.** Lines got scores, and the best won however close the next was. `UTC` counted as a word for time, and `Start` did not.

**Fix.** If the line above names every column of numbers too, both are weighed: units give way, a title is passed over, and anything else stops.

**Test.** `TestImportScripts` in `internal/cli`, with `testdata/import/sheets`.

**Cost.** Such files need `--skip-untimed`, as the manual always said, and a header of two lines needs `--header`.
