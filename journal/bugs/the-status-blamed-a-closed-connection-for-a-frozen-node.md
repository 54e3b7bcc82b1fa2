# The status blamed a closed connection for a frozen node

**Class:** flaky test. **State:** fixed.

**Found by** CI.

**How it showed.** `TestStatusAndCancel` failed in one run of four. The status said `use of closed network connection` of a frozen node.

**Cause.** A handshake's timeout closes its socket, and that error was passed on. The status [now asks such nodes twice](../going-around-a-server.md), and so often sees a handshake end.

**Fix.** A handshake that times out says that there was no answer.

**Test.** `TestAFrozenPeerIsSaidToGiveNoAnswer` in `internal/link/transport`.
