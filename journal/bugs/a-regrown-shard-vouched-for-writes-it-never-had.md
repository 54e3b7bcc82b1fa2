# A regrown shard vouched for writes that it never had

**Class:** loss. **State:** open.

**Found by** an independent tester (a model), on real processes.

**How it showed.** Copy a stopped cluster's disks, grow to two shards, and write. Shelve a disk of the new shard, and go back to the copies. Restart four times, write more, drain that node, grow again, and drain others until the layout is the later one. The shelved disk returned, and was erased.

**Cause.** A new shard began with no leaps (`raft.Node.Inherit`), so any lower term and index passed for its past. Only the parent knew the leap of the rollback, and `prover.askShards` does not ask it.

**Fix.** None yet.

**Test.** None yet.
