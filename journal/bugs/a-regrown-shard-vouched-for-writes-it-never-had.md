# A regrown shard vouched for writes that it never had

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** Copy a stopped cluster's disks, grow to two shards, and write. Shelve a disk of the new shard, and go back to the copies. Restart four times, write more, drain that node, grow again, and drain others until the layout is the later one. The shelved disk returned, and was erased.

**Cause.** A new shard began with no leaps (`raft.Node.Inherit`), so any lower term and index passed for its past. Only the parent knew the leap of the rollback, and `prover.askShards` does not ask it.

**Fix.** Each split draws a history id, and the map keeps all ancestors of a shard's history. A disk of a new shard is erased only if its id is among those (`prover.isOfSameSplit`). An heir notes its parent's id for the same test. One that had cut its store just before a crash was shown only to the new shard, and now goes to the parent too.

A new shard now also inherits its parent's leaps, for the sake of query servers. That alone would miss the shards that cbf88cf3 has split off, and an heir that restarts at the cut.

**Test.** `TestADiskOfASplitThatARollbackUndidIsKeptAfterAnother`, and `TestADiskOfANewShardIsNotKeptAfterAStandIn` for plain use. The two cases of heirs come from reading, and have no test.

**Cost.** One request to the map before such a disk is erased. It is kept if the map is silent for 10 s, or has been rebuilt and so forgotten that id.
