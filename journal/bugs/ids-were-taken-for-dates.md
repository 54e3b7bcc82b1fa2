# Ids like 2104-01 were taken for dates

**Class:** lost data. **State:** fixed.

**Found by** an independent tester (a model), who used import as a planner would.

**How it showed.** The column `feeder` was left out, so two feeders were one series. `--replace` of the second overwrote all 96 readings of the first, with exit status 0. Beside `year,month`, the id became the time.

**Cause.** A column's type was asked before its name, and the first match won.

**Fix.** Under the name of a thing or an id, such cells are text. Under a name that does not say when, they get a question. See [A second reading is a question](../a-second-reading-is-a-question.md).

**Test.** `TestImportScripts` in `internal/cli`, with `testdata/import/lookalikes`.

**Cost.** Such files now have the label, and so write to other series than before.
