# A reader on a disk mixed two exports of one night

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** DuckDB read `night/*.parquet` while the same export ran again. It ended without an error, with some meters twice and others missing.

**Cause.** The folder is swapped in one step, but readers open one file after the other, by name. Only a refresh gave its files new names, and a resumed one not always.

**Fix.** Whenever an export replaces anything, its files' names end with its run's id, as in a bucket. A reader that has listed the old names then fails. A first export keeps the plain names.

**Test.** `TestNoFileOfANewExportHasTheNameOfAnOldOne` in `internal/transfer/export`.
