# A copied folder's root deleted the original's data

**Class:** loss. **State:** fixed.

**Found by** a model that tried the design of the cluster's map on a copied folder.

**How it showed.** A copy has its original's id and addresses. Its root linked to the original's storage nodes, which carried out its deletion. Any other program that reached a port could have opened such a link.

**Cause.** Without credentials, a link needed only the cluster's id.

**Fix.** Each start of a folder [draws a secret](../a-token-for-each-cluster.md), and links need a key that is derived from it. Nodes that are started by hand without a token beside their topology still take any link, as the manual says.

**Test.** `TestACopysRootCannotReachTheOriginalsNodes` in `internal/dev/e2e`, and `TestALinkNeedsTheKeyForItsNode` in `internal/link/auth`.
