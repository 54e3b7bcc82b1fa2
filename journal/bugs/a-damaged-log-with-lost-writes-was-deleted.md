# A damaged log with lost writes was deleted

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** After a rollback, the disk with the lost writes returned with a bad first block in its log, or a bad state. The log moved to `damaged`, and was deleted seconds later.

**Cause.** `vouchFor` took that folder for held unless the shard had had an override. Nothing records a rollback, and nothing looked into the folder.

**Fix.** A disk's inventory now has what can be read there (`remains.go`): the last sound header of each log, and the branch of each store. The scrub, and a node that leaves its seat, delete the folder only if a voter's log holds those entries.

Keeping the folder after any cold start would have been simpler. But a power cut brings both the damage and the cold start, so nearly every such folder would stay.

**Test.** `TestADamagedLogIsKeptOnlyIfARollbackHasLostItsWrites`.

**Cost.** Each pass of the scrub reads one file of each log in the folder. Two cases still have no proof: the damage takes every header of the lost writes, or the store cannot be opened and its log is gone too. Such a store is judged by its branch alone, and a refill that needs its room does not judge it.
