# A retried write got 400 for a sample that had been saved

**Class:** wrong answer. **State:** fixed.

**Found by** the shard's simulation, in one schedule of 20,000.

**How it showed.** A write was saved, but its answer was lost. Another client replaced the value. The repeat of the write then got 400, which says that the sample was not saved, although readers may have seen it.

**Cause.** Plain writes are [checked only against deletions](../edits-and-distant-writers.md), since they cannot undo a replacement. So the repeat met the new value as an ordinary conflict.

**Fix.** A repeat that meets both an edit and a conflict gets 503. The first version [went too far](a-sample-that-was-too-old-got-503.md).

**Test.** `TestAWriteThatIsTriedAgainIsNotRefusedForItsOwnReplacement` in `internal/storage/replica`.
