# A replica that had been frozen said ready while it was fenced

**Class:** promise. **State:** fixed.

**Found by** a model that retested the fixes independently.

**How it showed.** A replica was frozen until it was fenced. A probe that waited in the frozen process always got 200, and so did others for 20 to 70 ms. A script then stopped the next replica, and a write waited 1.4 s.

**Cause.** Readiness believed the last view of the loop, however old.

**Fix.** Before `/-/ready` says 200, the replica asks both peers whether it is fenced, and takes the first answer. If so, it is not ready until its log has come as far as that peer's.
If neither answers in 500 ms, or the shard still has an earlier release, it says what it knows. `sluice status` and the metrics ask no peer.

**What was ruled out.** An idle loop wakes every 10 s, and a fence takes 2 s, so the age of the view cannot tell. A greeting would do as the question, but it clears the failures that lead to a fence, and probes come often.

**Test.** `TestAReplicaThatHasNotHeardOfItsFenceDoesNotConfirmThatItIsReady` in `internal/storage/replica`.
