# fastparquet's LZ4 was refused

**Class:** promise. **State:** fixed.

**Found by** a model that tested the fixes to import independently.

**How it showed.** Every file that fastparquet wrote with `compression="lz4"` and a column of text was refused. The last release took them.

**Cause.** [An unreleased fix](files-from-fastparquet-were-refused.md) compresses each mended page again, and the library only reads that codec. Its test had `lz4_raw` alone.

**Fix.** The page is written as a raw block, which is what fastparquet writes under that name.

**Test.** `TestImportReadsWhatFastparquetWrites` in `internal/dev/e2e/planners`.
