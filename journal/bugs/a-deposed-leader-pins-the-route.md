# A deposed leader's reply pinned writes to it for 20 s

**Class:** hang. **State:** fixed.

**Found by** a model that read the write path after a stall on a fleet.

**How it showed.** In a test of the coordinator, a leader with a slow link is deposed during a call, and its answer "saved" comes before any probe has found its successor. Writes to the shard then stopped for 20 s beside a sound leader.

**Cause.** The route kept the old replica, but took the new term from its reply. The successor's term was then no higher, so no probe could move it.

**Fix.** A route takes its replica and its term from the same reply. It follows any reply that names another leader, and is dropped if the replica knows none; following a named leader alone would have missed that second case.

**Test.** `TestADeposedLeadersReplyDoesNotPinTheRouteToIt` in `internal/write`.
