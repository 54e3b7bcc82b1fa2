# An empty line was taken for the header

**Class:** crash. **State:** fixed before any release.

**Found by** the fuzzer.

**How it showed.** Import divided by zero on a CSV file that began with an empty line, and had no line with two filled cells.

**Cause.** If no line looked like a header, the first line was taken, although it had no cell.

**Fix.** The first line with a cell is taken. A file that has none among its first 500 lines is refused.

**Test.** Two seeds of `FuzzReader` in `internal/importer/mapping`.
