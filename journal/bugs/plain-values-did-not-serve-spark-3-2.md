# The manual promised `--plain-values` for a Spark that cannot read it

**Class:** promise. **State:** fixed.

**Found by** a model that compared the code with the stores' and formats' own documents.

**How it showed.** The manual said "Spark 4.1 and earlier". Spark 3.2.3 failed with `Unsupported encoding: DELTA_BINARY_PACKED`, with or without the flag.

**Cause.** Timestamps are in deltas under that flag too, and that version's vectorized reader lacks them.

**Fix.** Only the manual changed. It names 3.3 as the oldest, and the setting with which 3.2 reads every export. [Plain timestamps were tried](../cheaper-parquet.md), and took a day's export from 160 MB to 279, for every user of the flag.

**Test.** None, since the code is the same. Spark 3.3.1 was run once, and gave the same counts and sums as DuckDB.
