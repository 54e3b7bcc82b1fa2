# A storage node's address cannot be changed by a rolling restart

**Class:** promise. **State:** fixed.

**Found by** a model that followed the manual's procedures as an operator.

**How it showed.** With a new address for A in the file, every order of restarts came to a node that was never ready. A first: "storage-0-b cannot call this node back". B first: it waited for A at the new address.

**Cause.** A replica counts only the process that answers at the address in its own topology, which it reads once, at its start. That keeps a replaced machine out when it boots again.

**Fix.** When a new process of a peer calls and cannot be called back, a replica reads its topology file again. If that has another address for the peer, it dials there from then on.
So the operator changes the file everywhere, and restarts the node that moves first. The file is ignored if it is of another cluster, or gives the reading node itself another address.

| Also considered | Why not |
|---|---|
| The moved node names its new address when it dials | A replaced machine would name its old one, and be believed whenever its successor is down. |
| A node reads the file again whenever a dial fails | Thousands of nodes would parse it over and over while one machine is down, and a node that is only cut off would follow an edit that was not meant for it yet. |
| Stop the node, restart its peers in turn, and start it | That was the manual's way, and still works. But the shard has one replica during two restarts. |

Peers that follow the file pass through the same states as peers that are restarted with it, so a replaced machine is kept out as before.
The order matters: a peer that restarts with the new file before the move waits for it, and says for which address. Query servers take the address at their own restart, and reach the shard through the other two replicas until then.

**Test.** `TestAReplicaChangesItsAddressInARollingRestart` in `internal/dev/e2e/operations`.
