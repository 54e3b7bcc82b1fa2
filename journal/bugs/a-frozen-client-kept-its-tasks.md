# A frozen client kept its tasks for 10 s

**Class:** promise. **State:** fixed.

**Found by** a model, by reading.

**How it showed.** The workers of a frozen `--in-cluster` client kept their memory and scans for 10 s.

**Cause.** A worker waited that long for the next poll.

**Fix.** The [rule for a silent parent](../silent-parents.md) now covers the driver. A watched task ends 0.85 s after its last poll came, and a driver that had only paused repeats it.

**Test.** `TestAFrozenDriversTaskEndsWithinASecond` in `internal/transfer/worker`. `TestAFrozenDriverDoesNotHoldTheServers` in `internal/dev/exportsim` expected the task to be there after a second, and now requires it to be gone.

**Cost.** A pause or a round trip of over 0.6 s costs each running file one attempt.

**Limit.** That repeat, a restore's tasks and those of a client of cbf88cf3 [still take 10 s](cancellation-and-memory-have-remaining-gaps.md).
