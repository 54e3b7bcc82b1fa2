# Two sound replicas wait for the third

**Class:** hang. **State:** open.

**Found by** a model that listed what the manual and the journal admit.

**How it showed.** In three ways, each with an explicit error. C is fenced, B dies, and C returns: writes get 503. B is not dead, but too full to catch up: the same. C dies, and A crashes before the fence and restarts on its intact disk: reads fail too. Each lasts until the third replica returns, or an override.

**Cause.** Any one disk may be an old copy. In the first two, B may only be cut off, and would still vouch for the fence; if A and C wrote without it, A could lose its disk and recover from B alone. In the third, A may have saved a write with C alone, and forgotten it.

**Fix.** At first none kept the promise about old disks: the replicas cannot tell these states from ones in which going on loses a write. [Lifting a fence](../lifting-a-fence.md) has the argument. A lease on vouching would let a clock decide an answer. A record in `/run` could prove a disk current after a crash without a reboot, and so end the third case for a killed process. It was not tried: it puts state outside the data folder, and cannot tell a disk from a copy of it that has run elsewhere meanwhile.

The map ended the first two cases. A holds all that the pair has saved, so it reseeds the shard with C, and B can no longer recover in the history that has ended. The third case stays.

So do the first two on three machines that also run the roots. There the map must become a pair with the shards, or no replica could restart beside a dead machine, and that pair has lost B too. Reads go on, since [such a pair is fixed](../fixed-pairs.md). A root on a fourth machine mends this, but has no disk: the map then keeps counting C, and cannot start without it after a power cut.

**Test.** `TestAFencedReplicaThatReturnsStandsInForOneThatDies`, `TestAFencedReplicaThatReturnsStandsInForOneWithNoRoomToCatchUp` and `TestAReplicaThatStandsInLosesNothing` in `internal/storage/replica`. `TestAReplicaRestartsOnItsOwnDiskBesideADeadOne` and `TestAReplicaThatReturnsStandsInOnThreeMachines` are expected to fail.
