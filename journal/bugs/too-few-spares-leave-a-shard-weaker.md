# Too few spares leave a shard weaker

**Class:** promise. **State:** open.

**Found by** the simulation of healing, and a model that tried it on real processes.

**How it showed.** With six machines, a default spare can put two replicas into one rack. And a retired voter that is the only spare does not fill another seat of its shard, which stays a pair.

**Cause.** [Spares and learners](../spares-and-learners.md#what-is-left) has both.

**Fix.** Of the second: if no other spare has come two minutes after the seat was due, the retired voter sets its disk aside and becomes one. Of the first, from six machines on: the default spares now keep the racks there too. Six machines with four shards get 12 spares, where they got at most 6, and a machine may come to hold twice its replicas.

It stays open for four and five machines, where no fix is possible: a rack of one machine cannot keep its replicas. Add a machine or repair the dead one, and the replica moves back by itself.

**Test.** `TestTheDefaultSparesOfSixMachinesKeepTheRacks` in `internal/launch/cluster` passes, and `TestTheDefaultSparesOfFiveMachinesKeepTheRacks` is expected to fail. `TestARetiredVoterThatIsTheOnlySpareFillsAnotherSeat` in `internal/storage/replica` passes.
