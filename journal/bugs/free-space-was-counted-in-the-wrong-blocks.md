# The status counted free space in the wrong unit

**Class:** wrong answer. **State:** fixed.

**Found by** a model that compared the code with the stores' and formats' own documents.

**How it showed.** It was found by reading. On a file system whose blocks are larger than its fragments, `sluice status` and `disk_free_bytes` would be off by that ratio.

**Cause.** The code multiplied the counts of `statfs` by `Bsize`. Linux counts in `Frsize`.

**Fix.** It calls Pebble's `GetDiskUsage`, by which the store already judged its room.

**Test.** None. No test fails on the old code, since that takes a file system on which the two sizes differ.
