# An export yielded although nothing else ran

**Class:** promise. **State:** fixed.

**Found by** a model that ran the night with a machine away.

**How it showed.** With no writes at all, the night paused as it did beside writes, and took 58 to 60 s, not 34.

**Cause.** The [brake](../exports-yield.md) seemed to be on. Why was not traced, since it has been replaced.

**Fix.** [The bound on the bytes in flight](../a-bound-on-the-bytes-in-flight.md) yields only while a storage node says that it has served a write or a small query within the last second. An export's own ranges and its survey do not count, and nor do elections.

**Test.** `TestAnExportYieldsOnlyToOtherWork` in `internal/dev/treesim`, with a machine away, and `TestElectionsAreNoReasonToYield` in `internal/dev/e2e/priority`.
