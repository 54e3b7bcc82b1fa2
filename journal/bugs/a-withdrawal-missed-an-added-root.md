# A withdrawal never reached a root that was added later

**Class:** loss. **State:** fixed.

**Found by** a model that tested the store and the replicas independently.

**How it showed.** A root was added as the manual says. A deletion was held up on its way to it, and was sent again through an old root. `sluice delete` exited with 0, and the range was written again. Then the first copy arrived, and erased that write.

**Cause.** The root that took the withdrawal told only the query servers in the topology file that it had started with.

**Fix.** A withdrawal is [an entry in every shard's log](../withdrawals-in-the-log.md), and the shard's leader refuses the attempt, whichever server brings it. That needs no list of servers. It costs 17 bytes on every shard, and fails while any shard takes no writes.
We had first rejected this design, on the wrong guess that a call would have to name hundreds of requests.

**Test.** `TestALateDeletionThroughAnAddedRootHasNoEffect` in `internal/dev/e2e/edits`.
