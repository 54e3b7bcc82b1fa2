# A longer path passes for a queue

**Class:** promise. **State:** open.

**Found by** the model that [deleted the pace](../bulk-work-at-low-priority.md), which had hidden it in this test.

**How it showed.** In the simulation, every link's latency rises by 10 ms and stays so. 64 tasks on one server then open 8 spares for sound replicas. Their answers stay right.

**Cause.** A link keeps its shortest round trip for as long as it is open. The rise counts as a queue, so the bound on the bytes in flight closes, and each merge waits for every grant. Beside writes, a steady rise of 2 ms is enough to close it.

**Fix.** None yet. To excuse a round trip for each grant that left late did not help. The shortest round trip should age.

**Test.** The expected failure `TestAStreamThatWaitsForItsGrantIsNotReplaced`.
