# Without hard links, a large segment was never split or purged

**Class:** hang. **State:** fixed.

**Found by** a model that tested the store and the replicas independently.

**How it showed.** It was found by reading, for a restore or an old store on such a file system. The manual asked only for holes.

**Cause.** The split of a large segment makes a hard link, and so failed each time. The segment was not purged either, since it counted as being split.

**Fix.** A failed link [falls back as a failed hole does](../what-a-mend-may-cost.md#room): the segment is split whole, which needs room for all of it.

**Test.** `TestWithoutHardLinksASegmentOfMonthsIsPurgedAndSplitWhole` in `internal/storage/store`.
