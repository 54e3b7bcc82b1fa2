# Behind a proxy on its machine, a node without credentials let anyone delete

**Class:** security. **State:** fixed.

**Found by** a model that reproduced the manual's admitted limits.

**How it showed.** With nginx on the root's machine and only `proxy_pass`, a client of nginx got 204 for a replacement and a deletion, and 200 for a heap profile.

**Cause.** A request from loopback without a forwarding header was taken for the operator's. nginx sends none by default, and rewrites `Host`.

**Fix.** Such a request now needs a proof (`internal/base/operator`). The commands and the Go client send a token from a file that only the node's user can read. Without the token, the node asks the kernel
which program holds the other end, and refuses one that it cannot see, or that [looks like a relay](a-script-with-a-port-was-taken-for-a-proxy.md). Overrides, settling, cancelling and profiles pass the same guard.

| Considered | Why not |
|---|---|
| Refuse HTTP/1.0 | nginx 1.31 no longer speaks it by default, and HAProxy never did. |
| Compare the sender's user with the node's | A proxy may run as that user, as it did in the first case. |
| The token alone, or a Unix socket | It is simpler and has no gap. But the manual documents these routes for plain `curl`, and every such script would break. |

Admin requests without the token cost a list of the machine's sockets, and a search of `/proc`. On macOS they are refused. [One kind of relay](a-reverse-tunnel-passes-for-the-operator.md) still passes.

That guard has since been replaced: every admin request needs [a token](../a-token-for-each-cluster.md).

**Test.** `TestAReverseTunnelIsNoOperator` in `internal/link/auth`.
