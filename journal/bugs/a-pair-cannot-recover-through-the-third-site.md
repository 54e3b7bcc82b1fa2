# A pair cannot recover through the third site

**Class:** hang. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** Three sites without notaries were stopped in turn, which fenced the first. All started while the link between the other two was cut. No shard served in 45 s, although the first site reached both. They serve a second after the link is back.

**Cause.** The third replica passes on the calls of one that recovers only if nobody is fenced. Here the ends of the link are the pair, so each waits for the other. The fenced one cannot stand in, since that takes one of the pair that has recovered.

**Fix.** None yet.

**Test.** `TestAPairRecoversThroughTheReplicaThatItHasFenced` in `internal/storage/replica`, expected to fail.
