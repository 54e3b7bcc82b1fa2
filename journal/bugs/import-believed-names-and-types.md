# Import believed names and types

**Class:** wrong answer. **State:** fixed.

**Found by** a model that reviewed the rules for columns.

**How it showed.** A column `pump` of 1.0 and 2.0 became readings, so two pumps were one series. A `site` that held a status cut series up.

**Cause.** A fraction, or a known name, was never checked against the cells.

**Fix.** Whole floats that count from 1, or large ones with about as many rows each, get a question. So does a known name with the words of a status, and a place that changes for one meter. A single value throughout a file shows neither.

**Test.** `TestImportScripts` in `internal/cli`, with `testdata/import/lookalikes`.

**Cost.** A tap's position written 1.0, 2.0, and a meter that moves to another site within a file, need a flag.
