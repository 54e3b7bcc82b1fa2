# A storage node's address cannot be changed by a rolling restart

**Class:** promise. **State:** open. The manual now has steps that work, with a pause.

**Found by** a model that followed the manual's procedures as an operator.

**How it showed.** With a new address for A in the file, every order of restarts came to a node that was never ready. A first: "storage-0-b cannot call this node back". B first: it waited for A at the new address.

**Cause.** A replica counts only the process that answers at the address in its own topology, which it reads once, at its start. That keeps a replaced machine out when it boots again.

**Fix.** None. We considered two, and built neither.

| Option | Why not |
|---|---|
| The moved node names its new address when it dials | A replaced machine would name its old one, and be believed whenever its successor is down. |
| A node reads the file again when a dial fails | The manual says that nodes read it at their start, and programs rely on that. Our own fault tests rewrite one file for each start, so a node that is cut off would dial around its relay. |

A signal that makes a node reload the addresses would do, and is a new feature. The manual now says to stop the node, restart its peers in turn, and start it. The shard has one replica during each of those two restarts.

**Test.** `TestAReplicaChangesItsAddressInARollingRestart` in `internal/dev/e2e/operations`, marked as expected to fail. `TestAReplicaChangesItsAddressAsTheManualSays` runs the steps.
