# Tests read what other goroutines owned

**Class:** flaky test. **State:** fixed.

**Found by** the race detector, in a run of CI on a busy machine.

**How it showed.** It failed one schedule of the shard's simulation, and a test of cancelling.

**Cause.** The simulation asked a replica's log for its room without going through the loop that owns it. The other test read its fake's map while the cancellation was still being passed on.

**Fix.** The simulation asks the loop, as does one more test that read the log. The other takes the fake's lock.

**Test.** `TestSimulation` in `internal/storage/replica`, and `TestCancelFindsTheServer` in `internal/httpapi/status`, under the detector.
