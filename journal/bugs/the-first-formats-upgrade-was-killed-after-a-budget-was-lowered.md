# The upgrade from format 1 was killed after a budget had been lowered

**Class:** crash. **State:** fixed.

**Found by** a model that tested the operator's tools independently.

**How it showed.** Storage nodes of dc8c9cd with 2 GiB took a million series, into one log of 71 MiB. With 64 MiB, the new release was killed at its cap within 2 s, at every start. Nothing was lost, and more memory was the way out.

**Cause.** A log of format 1 names a series by number after its first mention, so its reader kept every key. Only the old node's budget bounded those.

**Fix.** Keys beyond the reader's share of memory are kept as 8 bytes of offset and length, and read from the log again. The same upgrade now peaks at 47 MiB. It costs a system call for each later mention of such a key.

**Test.** `TestALogWithMoreKeysThanMemoryIsSortedWithinIt` in `internal/storage/migrate/legacy`.
