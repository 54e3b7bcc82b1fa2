# A replica said ready with damage that it had copied, and the last good copy was destroyed

**Class:** loss. **State:** fixed.

**Found by** a model that tested the store and the replicas independently.

**How it showed.** B had one flipped bit that the scrub had not met. A's disk was replaced, and refilled from B. A answered 200 with "ready: mending damaged files", so C's disk was replaced next, as the manual says. In some runs the samples were then lost on all three.

**Cause.** Ready only meant that a replica had once caught up with its own log.

**Fix.** A replica is [not ready while it knows of damage](../what-ready-means.md). Refusing a damaged snapshot would leave it empty for ever if both peers have some. The price is that damage which no replica can mend holds up a rolling restart.
The simulation had missed this, since it waited for two passes of the scrub between disks. It now does what the manual says.

**Test.** `TestAReplicaThatHasCopiedDamageIsNotReadyUntilItIsMended` in `internal/storage/replica`.
