# SIGHUP ended a node without a line in its log

**Class:** crash. **State:** fixed.

**Found by** a model that tested the operator's tools independently.

**How it showed.** An operator edits `grants`, and sends SIGHUP, as one does to reload other servers. The node dies at once, and its log says nothing.

**Cause.** Only SIGINT and SIGTERM were handled.

**Fix.** SIGHUP now drains a node too, unless it was started with that signal ignored, as `up` does, and the log names the signal. Reloading would be a feature, and ignoring the signal would let an operator believe that a token is revoked.

**Test.** `TestANodeSaysThatAHangUpHasStoppedIt` in `internal/dev/e2e/operations`.
