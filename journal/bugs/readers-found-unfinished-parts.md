# `**/*.parquet` counted the rows of an interrupted export twice

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tried files as people save them.

**How it showed.** An export to `big/{day}` was run again, and interrupted. In DuckDB, `big/**/*.parquet` then counted most rows twice, until the next run.

**Cause.** The parts in `DAY.partial` had their final names.

**Fix.** A part [ends in `.tmp` until it is published](../comparing-before-resuming.md#unfinished-files), and each entry of the staging folder begins with `_`. DuckDB needs the first, and pyarrow and Spark the second. Hiding the folder would also hide from users that an export is unfinished.

**Test.** `TestReadersOfATreeFindNothingUnfinished` and `TestAReaderOfATreeCountsNoRowTwiceWhileAFolderIsReplaced` in `internal/transfer/export`.
