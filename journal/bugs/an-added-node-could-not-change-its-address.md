# An added node could not change its address

**Class:** promise. **State:** fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** A replica was drained to a node from `machine add`. The operator changed that node's address in every file that had it, and restarted the nodes as the manual says. It never became ready, and its shard stayed a pair.

**Cause.** Other machines' files do not list an added node. They have its address from the layout, where nothing could change it.

**Fix.** An added node names its address to the map when it starts, and the layout records one that is new. A replica that cannot call such a peer back asks the map.
The layout keeps the node's former addresses and never returns to one, since a [replaced machine](a-replicas-address-cannot-change-in-a-rolling-restart.md) that boots would name its old one. A move back therefore takes an entry in every file, whose address always holds. So does a move while nodes of cb4f9845 run.

**Test.** `TestAnAddedNodeMovesToANewAddressAndNeverBack` in `internal/storage/clustermap`.
