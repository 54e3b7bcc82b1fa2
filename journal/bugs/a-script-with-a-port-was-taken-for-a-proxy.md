# A script with a port of its own was taken for a proxy

**Class:** promise. **State:** fixed.

**Found by** a model that reran the testers' scripts after [the admin routes were closed to local proxies](a-local-proxy-opened-the-admin-routes.md).

**How it showed.** Two Python scripts that follow the released manual got 401 for a deletion. Each also listens on a port of 127.0.0.1.

**Cause.** Any program that listened on a socket counted as a proxy.

**Fix.** No rule is right both ways, since one process can be both a relay and a client. The harm is in the clients of other machines, so the node now refuses a program for one of three signs:

- It listens beyond loopback, or on a Unix socket, which is usual behind another proxy.
- The request's `Host` names another port than the node's. A relay of plain TCP leaves that trace.
- It has the name of a common proxy or tunnel. That covers nginx on loopback, which rewrites `Host`, and `ssh -R`, which used to pass.

| Considered | Why not |
|---|---|
| Refuse a program that has just received bytes on another connection | A script with busy connections would be refused now and then. |
| Compare the bytes that it has received with those that it has sent | It fails for a body that is still on its way, and for any proxy that changes a header. |
| Allow only interpreters by name | Compiled clients with a port would still break. |

**Cost.** A relay of an unknown name that listens only on loopback now [passes](a-reverse-tunnel-passes-for-the-operator.md), if it or its client rewrites `Host`. Its clients are on the node's machine, and the last release took admin requests from all of those.
A script that listens on all addresses must still send the token.

That guard has since been replaced: every admin request needs [a token](../a-token-for-each-cluster.md).

**Test.** `TestAReverseTunnelIsNoOperator` in `internal/link/auth`.
