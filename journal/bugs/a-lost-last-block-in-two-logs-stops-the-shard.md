# A lost last block in two logs stops the shard

**Class:** promise. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** Two logs each lose their last block. The third is whole, yet the shard waits for an override. No sample is lost.

**Cause.** No later record shows what the blocks held. It may have been a write that only those two had saved.

**Fix.** None. To go on would risk a silent loss.

**Test.** `TestLogsThatLoseTheirEndsGoOnBesideAWholeOne` is expected to fail.
