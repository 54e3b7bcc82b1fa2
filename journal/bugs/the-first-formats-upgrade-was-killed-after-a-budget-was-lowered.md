# The upgrade from format 1 was killed after a budget had been lowered

**Class:** crash. **State:** fixed.

**Found by** a model that tested the operator's tools independently.

**How it showed.** Storage nodes of dc8c9cd with 2 GiB took a million series, into one log of 71 MiB. With 64 MiB, the new release was killed at its cap within 2 s, at every start. Nothing was lost, and more memory was the way out.

**Cause.** A log of format 1 names a series by number after its first mention, so its reader kept every key. Only the old node's budget bounded those.

**Fix.** The log is read several times, each time for as many series as the reader's share of memory has room for the keys of.
The first fix kept only the offsets of further keys, and read one again at each mention. A tester showed that the sorted files then repeated a key for nearly every sample: a log of 21 MiB took 705 MiB of disk, in place of 171.

**Test.** `TestALogWithMoreKeysThanMemoryIsSortedWithinIt` in `internal/storage/migrate/legacy`.
