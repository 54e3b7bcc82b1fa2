# A healed root waited for its frozen relay

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model), in [the relay](a-cut-off-root-told-plain-clients-that-shards-were-missing.md).

**How it showed.** Within a minute after a cut has healed, freeze the other root. A query took 15 s, and 70 s in a simulation with 12 shards.

**Cause.** New queries begin with the last relay, and its route has no spare to race it.

**Fix.** Once the relay has been silent for 1 s, the root pings the replicas, and goes back if a quorum answers. Otherwise it keeps waiting, so a short pause during a cut costs no `shard_wait`.
The first try waited for each shard in turn, 9 s in that simulation. Now the others follow the first that leaves.

**Test.** `TestAHealedRootDoesNotWaitForItsFrozenRelay` in `internal/dev/treesim`.

**Cost.** That query takes 1 s.
