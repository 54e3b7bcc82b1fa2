# A store of another branch was mixed with the shard's log

**Class:** wrong answer. **State:** fixed.

**Found by** a model that looked for the mistake of [a store without its log](a-store-without-its-log-does-not-show-its-branch.md) elsewhere, in the simulator and on real processes.

**How it showed.** A and B went on from an old copy without C. Then C and a blank A went on without B, in the same era. Later A's store from the first branch was put back, beside its current log or none. A applied the shard's entries to it, and got ready. With B down, an export had writes that the shard had given up.

**Cause.** The store had the file of the log's era, and the last override had not given up A. Nothing else was checked.

**Fix.** The store names the term in which its era began. At a start, it is set aside if the log has another for that era. Without a log, a peer's term decides.
A first attempt looked at the era of the entry that the store had reached. It missed a store that ends before the shard's override.

**Test.** `TestAStoreOfAnotherBranchIsSetAsideThoughItsReplicaWasNeverGivenUp`.
Histories have since replaced this mechanism and its tests. The promise is now checked by `TestADiskThatWasGivenUpIsSetAside`.
