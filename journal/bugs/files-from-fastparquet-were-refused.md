# Files from fastparquet were refused if they had INT96 times, or many categories

**Class:** promise. **State:** fixed.

**Found by** a model that tested imports and exports independently.

**How it showed.** pandas wrote 1,003 rows with fastparquet. With `times="int96"`, import said "cannot decode INT96 from input of size", and with 200 categories, "unexpected EOF". pyarrow and DuckDB read both.
Files with plain text went in, but the library printed a warning.

**Cause.** fastparquet ends each data page with eight zeros, and does not fill up the last group of bit-packed indices. parquet-go decodes all of a page's bytes, and not just as many values as its header says.

**Fix.** In files that fastparquet wrote, such pages are trimmed or filled up before the library sees them. The library lets no encoding be replaced, and its functions for single pages take headers that only it can make.
So the column chunk is rewritten in memory, which costs one more compression, and memory for the chunk. Other files take the old path.

**Test.** `TestImportReadsWhatFastparquetWrites` in `internal/dev/e2e/planners`.
