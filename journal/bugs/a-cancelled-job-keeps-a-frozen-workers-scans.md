# A cancelled job keeps the scans of a frozen worker for 8 s

**Class:** promise. **State:** fixed.

**Found by** a model that tested the nightly export independently.

**How it showed.** A leaf runs a task of an export in the cluster, and freezes. Then the client is killed. Four storage nodes each kept 2.6 MB for 8.5 s, where the manual promises a second. With a frozen root that relayed tasks, sound workers kept theirs for 7.5 s. Nothing is wrong or lost.

**Cause.** A parent tells its grandchildren of a cancellation that its child does not acknowledge. But a task is a call, and its worker is the root of its own tree, with an id that no other server knows. So only the silence of the links frees its scans.

**Fix.** The first id in the lineage of a task's streams is now a hash of the task's id. When the driver hangs up, the root that relays the task pings its worker. If no answer comes within 250 ms, it has every node end that id's streams.
The order goes down the tree, since a root has no links to the storage nodes, and passes a server that is frozen or of the last release.

The id is the attempt's, and not the job's: the driver also hangs up on an attempt that a rival has beaten, while the job goes on.

**Limit.** If the relaying root is frozen, nobody learns that the client is dead. That took [another fix](a-frozen-root-kept-cancelled-queries.md).

**Test.** `TestACancelledJobFreesTheScansOfAFrozenWorker` in `internal/dev/e2e/bucket`, and `TestACancelledTaskIsFreedPastItsFrozenWorker` in `internal/dev/treesim`, with a mutant.
