# Certificates missed added machines

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.**

- Run `certs --alias NAME`, then `machine add HOST --roots 1 --credentials`. Clients failed their handshake with the new root.
- Add three machines, and grow. Renew the authority with the first topology file. All steps exited 0, and after the root's restart a shard was missing.

**Cause.** Both commands went by their arguments and the topology file. Only the credentials folder knows the aliases and all the nodes.

**Fix.** They read the folder's certificates. A new query server gets the names that the roots have beside their own. `--renew` renews every certificate of the cluster that is there, and `--drop-old-authority` checks them all.

**Cost.** A new `--alias` also goes to storage nodes that the topology file lacks, since a certificate does not say its node's role.

**Test.** `TestAnAddedRootHasTheAlias`, `TestAnAddedNodeIsRenewedWithAnOlderTopology` and `TestAnAuthorityStaysWhileAnAddedNodeNeedsIt` in `internal/link/auth`.
