# Rows that began with `#group` were dropped from any CSV file

**Class:** loss. **State:** fixed.

**Found by** a model that read the code for unchecked guesses.

**How it showed.** A row whose first cell was `#group`, `#default` or `#datatype` was neither saved nor counted.

**Cause.** InfluxDB writes such lines above each of its tables, and they were skipped in every file.

**Fix.** They are skipped only if such a line also precedes the header.

**Test.** `TestNoRowIsTakenForSomethingElse` in `internal/format/mapping`.
