# Too few spares leave a shard weaker

**Class:** promise. **State:** open.

**Found by** the simulation of healing, and a model that tried it on real processes.

**How it showed.** With six machines, a default spare can put two replicas into one rack. And a retired voter that is the only spare does not fill another seat of its shard, which stays a pair.

**Cause.** [Spares and learners](../spares-and-learners.md#what-is-left) has both.

**Fix.** None. Add a machine, or empty the retired node's folder.

**Test.** `TestTheDefaultSparesOfSixMachinesKeepTheRacks` in `internal/launch/cluster` and `TestARetiredVoterThatIsTheOnlySpareFillsAnotherSeat` in `internal/storage/replica` are expected to fail.
