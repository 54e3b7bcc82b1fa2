# `start` and `up --host` sometimes exited with 0 for a node that refused its disk

**Class:** promise. **State:** fixed.

**Found by** a model that tested the operator's tools independently.

**How it showed.** With another replica's disk, `start` exited with 0 in 10 of 70 runs, though the node ended within 0.2 s.

**Cause.** A node listens before it opens its disk, since the port is what stops a second copy of it. The command took a TCP connection for success, and the kernel gives one from its backlog.

**Fix.** The command waits for an HTTP answer of any status, which comes only once the disk is open. So `start` now also lasts as long as the replay of the log.

**Test.** `TestStartWaitsForANodeToOpenItsDisk` in `internal/dev/e2e`. A named pipe in the node's folder holds it in that window.
