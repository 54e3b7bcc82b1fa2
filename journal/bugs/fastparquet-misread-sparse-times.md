# fastparquet read wrong times from an export, in silence

**Class:** wrong answer. **State:** fixed.

**Found by** a new test that gives random files to other programs' readers.

**How it showed.** Where short series spanned more than three days, fastparquet gave wrong timestamps without an error, even with `--plain-values`.

**Cause.** Short series share a page of differences, with a step back in time between them. fastparquet misreads differences of over 28 bits.

**Fix.** [Such a page is plain](../parquet-near-its-entropy.md). That doubles all but the values of a week of hours, to 0.57 bytes a row. We first did it only with `--plain-values`, but a wrong time in silence is worse than those bytes.

**Test.** `TestOtherReadersGetEveryBit` in `internal/format/parquet`.
