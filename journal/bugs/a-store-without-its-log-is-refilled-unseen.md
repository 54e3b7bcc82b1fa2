# A store without its log is refilled unseen

**Class:** loss. **State:** open.

**Found by** the model that fixed the bugs around it, by reading.

**How it showed.** Two disks of a shard go back to older copies. The third returns with the lost writes in its store, but without its log. It is refilled from the others.

**Cause.** Without a log it has [no position to compare](../proving-continuity.md).

**Fix.** None was tried. The store would have to record its own place in the history.

**Test.** `TestAStoreWithLostWritesIsKeptWithoutItsLog`, expected to fail.
