# Some bulk work still delays writes

**Class:** promise. **State:** open.

**Found by** the model that put [bulk work at low priority](../bulk-work-at-low-priority.md#result).

**How it showed.** Beside exports through a root, heavy aggregates or backups that fill the cores, the 99th percentile of writes and small queries is 1.3 to 2.9 times that without them. The goal is 2.
Beside nights, that of writes was [1.5 to 2.05 times on eight cores, and 3.0 to 4.2 times on 32](../beside-the-last-release.md#the-night-beside-writes) that the senders shared.
Where a night's reads and uploads share one full link of 1 Gbit/s, it is six to seven times, as it was before.

An independent tester (a model) ran 1.5 billion series on 80 shards in three sites, with cb4f9845. The night took 43% of the writes there, and made small queries four times as slow.

**Cause.** That work runs in the tree's own processes, where it can only yield between slices. Garbage collection and the copying of frames do not yield at all. On a slow link the reads pass their bound by up to four frames, and uploads pass no bound.

**Fix.** None yet. Bulk work now [pauses on a shared core](../few-large-tasks.md#writes-beside-bulk-work), but the percentile has not been measured again. Workers could serve the subtrees of such exports. Pacing the uploads gained little.

**Test.** None for the percentile, which needs a quiet machine. `TestSmallRequestsComeFirstBesideAnyExport` is expected to fail. On one core, small queries take 2 to 3 times as long beside an export through the root, and writes up to 1.9 times. Beside an aggregate, queries have taken 1.8 times as long. Beside eight workers, a crowd has taken twice as long. [The other cases](../steady-tests-of-priority.md) keep to 1.75.
