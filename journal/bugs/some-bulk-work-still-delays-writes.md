# Some bulk work still delays writes

**Class:** promise. **State:** open.

**Found by** the model that put [bulk work at low priority](../bulk-work-at-low-priority.md#result).

**How it showed.** Beside exports through a root, heavy aggregates or backups that fill the cores, the 99th percentile of writes and small queries is 1.3 to 2.9 times that without them. The goal is 2.
Where a night's reads and uploads share one full link of 1 Gbit/s, it is six to seven times, as it was before.

**Cause.** That work runs in the tree's own processes, where it can only yield between slices. Garbage collection and the copying of frames do not yield at all. On a slow link the reads pass their bound by up to four frames, and uploads pass no bound.

**Fix.** None yet. Bulk work now [pauses on a shared core](../few-large-tasks.md#writes-beside-bulk-work), but the percentile has not been measured again. Workers could serve the subtrees of such exports. Pacing the uploads gained little.

**Test.** None for the percentile, which needs a quiet machine. On one core, `TestWritesComeFirstFromAnExportsStart` holds the median to 1.75 times beside an export through the root, and `TestSmallQueriesComeBeforeAnExport` beside an aggregate. Small queries beside an export through the root still take up to 2.2 times as long there, and have no test.
