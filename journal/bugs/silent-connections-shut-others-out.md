# Silent connections shut out writes and health checks

**Class:** security. **State:** fixed.

**Found by** a model that reproduced the manual's admitted limits.

**How it showed.** A client with no token kept 10,000 connections to a root of 2 GiB open and silent, and replaced those that were closed. Probes and writes on new connections waited 35.6 s, until it left. With 4,000 they waited 4 to 5 s.

**Cause.** Each connection kept its place for 5 s. The slots and the kernel's backlog hold about 5,000, so the backlog stayed full, and honest clients backed off ever longer.

**Fix.** When a client waits and half of the slots have been held for 2 s without a first request, new connections get 0.5 s for the next minute. The longest wait is then 2.3 s, with 4,000 and with 10,000.
Always giving 0.5 s would drop honest clients on a loaded machine. A cheap pool for connections without a first byte was not built, since one byte defeats it.

Under such a siege, a client that needs over 0.5 s for a step of its handshake is dropped. A large enough flood still fills the backlog, and a connection that has sent a byte keeps its slot for at least 50 ms,
which matters on a node with few slots. Only silent connections were measured on real nodes.

**Test.** `TestSilentClientsThatFillTheSlotsLoseThemSooner` in `internal/httpapi/gate`.
