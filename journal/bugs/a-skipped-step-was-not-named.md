# An export from the beginning skipped kept samples, and named the cutoff as its start

**Class:** promise. **State:** fixed.

**Found by** a model that tested the clients independently.

**How it showed.** With a retention and 120 kept hours, `--all-time --agg count` counted 97 at a step of a day in Oslo, and 72 at a step of a week. Each said only that the samples before the cutoff are skipped.

**Cause.** The export begins with the first step that has not partly expired. Only its manifest said when that is.

**Fix.** The notice names that time, and the manual says why. Keeping the step was considered, but its sum would look like that of a whole day or week, and be too low.

**Test.** `TestAnExportFromTheBeginningNamesItsFirstWholeStep` in `internal/dev/e2e/retention`.
