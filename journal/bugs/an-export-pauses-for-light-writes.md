# An export paused every 5 s beside light writes

**Class:** promise. **State:** fixed.

**Found by** a model that timed exports under faults.

**How it showed.** Beside 110 small writes a second, an export through one root stopped for 0.3 s every 5 s. The aim for the longest pause is 250 ms.

**Cause.** The [brake](../exports-yield.md) paused all large results to measure the delay without them.

**Fix.** [The bound on the bytes in flight](../a-bound-on-the-bytes-in-flight.md) compares with each link's shortest round trip, and needs no pause. The longest was then 90 and 119 ms, against 293.

**Test.** `TestLightWritesCostAnExportNoPause` in `internal/dev/treesim`.
