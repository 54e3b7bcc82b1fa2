# A reverse tunnel passes for the operator of a node without credentials

**Class:** security. **State:** open.

**Found by** the model that closed the admin routes to local proxies, from its own design.

**How it shows.** A program that holds no listening or accepted socket may administer such a node. `ssh -R`, run as the node's user, is one. A node that runs as root sees every user's.

**Cause.** By its sockets, such a program looks like any script that has a second connection open.

**Fix.** None was found that keeps plain `curl` working. Demanding the token of every request ends it, and is one line in `operator.Check`. Credentials end it too.

**Test.** `TestAReverseTunnelIsNoOperator` in `internal/base/operator`, which is expected to fail.
