# A copy of a cluster reached its original's added nodes

**Class:** lost data. **State:** fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** A fleet had got spares or workers by `machine add`. Its disks were copied to other machines, and started with the first topology file, new hosts and a `"copy"` name. An override on the copy made the original's sound replicas set their disks aside. And `restore --replace` into the copy exited 0, but undid 1,000 of 1,000 corrections in the original.

**Cause.** The map has the addresses of added nodes, and the first file does not list them, so the copy dialled the original's. A link's hello named the cluster, but not the copy. The original's spares then kept one map for both, and its workers ran the copy's tasks.

**Fix.** From link version 6 on, the hello states the copy, and a node refuses any but its own. The manual now starts a copy from the file that lists every node.

A node of cb4f9845 makes no such check, and trying an upgrade on a copy is a likely use of one. So a copy offers version 5 only to the addresses that its own file gives, and the old node refuses the rest by itself.

| Other option | Why not |
|---|---|
| Add the copy to the cluster's id in the hello, as `shard_by` is | A copy of cb4f9845 could not upgrade node by node. Every folder that was ever moved is such a copy. |
| Record in the map which copy has added each node | cb4f9845 has recorded none, and drops the field. It would not cover a file that still has one of the original's addresses. |
| Ask an old node which copy it belongs to | It tells only if the cluster has an archive. |

**Cost.** Before a copy of cb4f9845 upgrades, its files must list the nodes that were added. And a copy's name cannot change by a rolling restart.

**What is left.** A copy that still runs cb4f9845 states nothing, so an original cannot tell it from its own nodes that have yet to upgrade. Listing every node in the copy's file ends that too.

**Test.** `TestOnlyNodesOfOneCopyLink` and `TestACopyDialsANodeThatKnowsNoCopiesOnlyIfItsFileListsIt` in `internal/link/transport`. `TestACopyNeverReachesItsOriginalAndUpgradesNodeByNode` in `internal/dev/e2e/upgrade`.
