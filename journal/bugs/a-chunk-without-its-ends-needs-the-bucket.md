# A chunk without its ends needs the bucket

**Class:** hang. **State:** open.

**Found by** its author, while fixing [the case of one deletion](one-cut-chunk-makes-a-growth-wait-for-the-bucket.md).

**How it showed.** Two deletions take the first and the last sample of one archived chunk, while the bucket is down. Lists of that series fail, and a growth waits, until it is back.

**Cause.** Only the chunk itself tells whether a sample is left between the two.

**Fix.** None. The sweep could pass over such a series, but nothing records that it has to come back to it, so deleted labels would stay for good.

**Test.** `TestAChunkWithoutItsEndsHoldsUpNoSweep` in `internal/storage/store`, expected to fail.
