# A reverse tunnel passes for the operator of a node without credentials

**Class:** security. **State:** open. It is fixed for `ssh -R` and other common tunnels.

**Found by** the model that closed the admin routes to local proxies, from its own design.

**How it showed.** A program that held no listening or accepted socket could administer such a node. `ssh -R`, run as the node's user, is one. A node that runs as root sees every user's.

**Cause.** By its sockets, such a program looks like any script that has a second connection open.

**Fix.** The node now refuses common tunnels by their name, and any request whose `Host` names another port than its own.
A relay still passes if it has no known name, listens nowhere or [only on loopback](a-script-with-a-port-was-taken-for-a-proxy.md), and its requests name the node's port or none, which a client can arrange.
Nothing tells that from a script. Demanding the token of every request ends it, and is one line in `operator.Check`, but breaks plain `curl`. Credentials end it too.

**Test.** `TestAKnownRelayIsNoOperatorWhereverItListens` and `TestARequestThatWasSentToAnotherPortIsNotTheOperators` in `internal/base/operator`. `TestAReverseTunnelIsNoOperator` is expected to fail.
