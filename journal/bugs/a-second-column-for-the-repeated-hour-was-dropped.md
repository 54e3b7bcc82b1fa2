# A second column for the repeated hour was dropped

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model), who followed import's own advice to give `HE03X` the plain name of its hour.

**How it showed.** The second `HE03`, or `HE03 DST`, was left out, and the 21 readings after it lay an hour early, with exit status 0.

**Cause.** A renamed twin was no member of the times of day, and beside those any other readings were left out.

**Fix.** A twin is the second pass of its time, and such a table numbers its periods by the clock. Readings in it on another day are refused. Any other numbers beside times of day get a question, but for totals and other statistics.

**Test.** `TestImportScripts` in `internal/cli`, with `testdata/import/clocks`.

**Cost.** A column such as `Daily kWh` needs `--drop-label`.
