# An added node could not change its address

**Class:** promise. **State:** open.

**Found by** an independent tester (a model), on real processes.

**How it showed.** A replica was drained to a node from `machine add`. The operator changed that node's address in every file that had it, and restarted the nodes as the manual says. It never became ready, and its shard stayed a pair.

**Cause.** Other machines' files do not list an added node. They have its address from the layout, where nothing can change it.

**What failed.** We let an added node name its address to the map when it started, and the layout recorded any that it had never had. That took the node's own word, before any peer had called it back.
Another independent tester (a model) started a second process of that name at a new address. It was refused and halted, but the layout kept its address, and the true node never rejoined after its next restart. Forgotten machines of an [abandoned line](seats-with-the-same-names-passed-for-the-same.md) took over addresses in the same way. That was worse than the bug, so we undid the change before any release had it.

**Fix.** None yet. The address should change on an operator's order, and not on a node's word. Until then, list the node in every file, whose address always holds.

**Test.** `TestANodeThatWasAddedChangesItsAddress` in `internal/dev/e2e/healing` is expected to fail.
