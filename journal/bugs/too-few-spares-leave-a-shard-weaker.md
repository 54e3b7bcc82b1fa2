# Too few spares leave a shard weaker

**Class:** promise. **State:** open.

**Found by** the simulation of healing, and a model that tried it on real processes.

**How it showed.** With six machines, a default spare can put two replicas into one rack. And a retired voter that is the only spare does not fill another seat of its shard, which stays a pair.

**Cause.** [Spares and learners](../spares-and-learners.md#what-is-left) has both.

**Fix.** Of the second: if no other spare has come two minutes after the seat was due, the retired voter sets its disk aside and becomes one. For the first, add a machine or repair the dead one; the replica then moves back by itself. A rack of one machine cannot keep its replicas, and a rack of two would need twice its disks.

**Test.** `TestTheDefaultSparesOfSixMachinesKeepTheRacks` in `internal/launch/cluster` is expected to fail. `TestARetiredVoterThatIsTheOnlySpareFillsAnotherSeat` in `internal/storage/replica` passes.
