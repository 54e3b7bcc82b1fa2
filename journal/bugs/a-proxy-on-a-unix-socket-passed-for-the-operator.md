# A proxy on a Unix socket passed for the operator

**Class:** security. **State:** fixed.

**Found by** a model that tested the guard on admin requests independently. The guard's author had noted the gap.

**How it showed.** Through nginx with `listen unix:...`, as it runs behind another proxy or a tunnel, a client deleted series on a node without credentials. Through nginx on a TCP port it got 401.

**Cause.** [The guard](a-local-proxy-opened-the-admin-routes.md) looked only at the sender's TCP sockets.

**Fix.** A Unix socket that listens counts too, and so does one that has a listener's path, since that was accepted. A script that only logs to a socket still passes. One that listens on a Unix socket must now send the token.

That guard has since been replaced: every admin request needs [a token](../a-token-for-each-cluster.md).

**Test.** `TestAReverseTunnelIsNoOperator` in `internal/link/auth`.
