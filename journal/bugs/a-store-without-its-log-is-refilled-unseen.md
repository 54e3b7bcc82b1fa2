# A store without its log is refilled unseen

**Class:** loss. **State:** fixed.

**Found by** the model that fixed the bugs around it, by reading.

**How it showed.** Two disks of a shard go back to older copies. The third returns with the lost writes in its store, but without its log. It is refilled from the others.

**Cause.** Without a log it has [no position to compare](../proving-continuity.md).

**Fix.** An empty file in the store's folder names its *branch*: the entry at the last leap of the term. It is renamed before that entry is applied. If a store is beyond its log at a start, the disk is set aside once the shard's log lacks that entry, or leaps later among the store's entries (`raft/branch.go`). That also covers peers with long logs, whose entries used to be applied on top of the foreign store.

The random walks found three ways in which that kept a sound store.

- A copy was first named by the leaps that its replica had heard of, and then by its source's commit. A snapshot can be beyond either. Now it gets the name of the source's store, by the call `shard.branch`.
- An override can give up the named entry, and keep a store that ends before it. The map has judged that store already.
- That override showed first in the term, and only later in the commit.

The whole list of leaps would be exact, but a rename also works on a full disk.

**Test.** `TestAStoreWithLostWritesIsKeptWithoutItsLog`, `TestASoundStoreIsNotKeptWithoutItsLog`.

**Cost.** One call for each refill. A store of cbf88cf3 that has lost its log names no branch, and is kept if a cold start lies among its entries. A store is not compared with a log that covers it, since cbf88cf3 may have run in between, and left the name as it was.
