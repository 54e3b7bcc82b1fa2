# A refilled replica said ready with 37 of 132 saved entries

**Class:** promise. **State:** fixed.

**Found by** a model that looked for more cases of [a replica that said ready too soon](a-replica-said-ready-with-copied-damage.md).

**How it showed.** On a simulated shard, a replica was refilled while writes went on, and said ready without most of them. So did one whose disk was full, and one whose refill had failed. The manual takes that as leave to empty the next disk.

**Cause.** Readiness compared a replica only with its own log, and only once.

**Fix.** A replica is [not ready](../what-ready-means.md) once it has lacked for 10 s an entry that a peer has saved. Without those 10 s, a busy follower would never be ready. The same change covers [one that is cut off](a-cut-off-replica-said-ready.md).

**Test.** `TestARefilledReplicaIsReadyOnlyWithWhatWasSavedMeanwhile` and `TestAReplicaThatFallsBehindIsNoLongerReady` in `internal/storage/replica`.
