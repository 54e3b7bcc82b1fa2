# A replica that was cut off and fenced said that it was ready

**Class:** promise. **State:** fixed.

**Found by** a model that tested the operator's tools.

**How it showed.** C was cut off from both peers under writes. After 25 s it had applied 12 of 248 entries, and yet every check said `ready`. The next step of a rolling restart failed 18 writes.

**Cause.** Readiness was set once after a start, and never taken back.

**Fix.** A replica is not ready while it reaches neither peer, is fenced, or is over 10 s behind. It still answers scans.

**Test.** `TestAReplicaThatFallsBehindIsNoLongerReady` in `internal/storage/replica`.
