# A reverse tunnel passes for the operator of a node without credentials

**Class:** security. **State:** fixed.

**Found by** the model that closed the admin routes to local proxies, from its own design.

**How it showed.** A program that held no listening or accepted socket could administer such a node. `ssh -R`, run as the node's user, is one. A node that runs as root sees every user's.

**Cause.** By its sockets, such a program looks like any script that has a second connection open.

**Fix.** Refusing common tunnels by their names left all others. Every admin request now needs [a token](../a-token-for-each-cluster.md), and the search of `/proc` is gone.

**Test.** `TestAReverseTunnelIsNoOperator` in `internal/link/auth`, and `TestAScriptNeedsItsClustersToken` in `internal/dev/e2e`.
