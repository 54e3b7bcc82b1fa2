# SIGHUP ended a node without a line in its log

**Class:** crash. **State:** fixed.

**Found by** a model that tested the operator's tools independently.

**How it showed.** An operator edits `grants`, and sends SIGHUP, as one does to reload other servers. The node dies at once, and its log says nothing.

**Cause.** Only SIGINT and SIGTERM were handled.

**Fix.** At first SIGHUP drained the node, since ignoring it would let an operator believe that a token is revoked. Now it [reloads the credentials](../tokens-that-can-be-revoked.md), and the log says whether that has worked.

**Test.** `TestGrantsAreReloadedUnlessAFileIsBad` in `internal/dev/e2e/teams`.
