# A waiting write kept the message that it had given back

**Class:** crash. **State:** fixed.

**Found by** CI, on 32 cores at a load of 120 to 200.

**How it showed.** In `TestTheSmallestServerSurvivesOverload`, the root was killed at its cap of 64 MiB while it took large writes. The kernel counted 63.3 MiB of anonymous memory, and 0.7 of its own.

**Cause.** Once a write has been read to its end, it gives its decompressed message back to the ledger, and waits for its shards. But the surveyed request still pointed into the message, so the collector could not free it. The next write was admitted into the same memory. The slower the shards, the more messages were live without a reservation, at 8 MB or more each in that test.

**Fix.** `messageSource.Shrink` drops the request with the message. It costs nothing.

**Test.** `TestAWaitingRequestKeepsNoMessageThatItHasGivenBack` in `internal/httpapi/prom`. Without the fix, a message of 8.1 MB outlives a collection while nothing is reserved.

**What failed.** We first guessed at garbage, and at sockets' buffers. Busy processors alone did not repeat the kill: none in 12 runs, four at a time on 4 cores beside 12 busy loops.
Nor did pausing the storage nodes as well, for 1 s in every 1.5. There the root's anonymous memory peaked at 46, 48, 48 and 49 MiB before the fix, and at 42, 43, 43 and 43 after. So the fault is shown, but not that it alone caused the kill.
