# Small frames overfill a slow link

**Class:** promise. **State:** open.

**Found by** a simulation that failed in about one run of twelve: 15 of 200, and 15 of 178 on commit e0a4cc4b.

**How it showed.** Four simulated machines with links of 125 Mbit/s had no fault. Yet an export paused for up to 0.42 s, where the aim is 0.25, and its servers suspected 7 to 36 sound nodes. Every answer was right.

**Likely cause.** At such rates the leaves' windows stay below the size that [waits in line](../a-bound-on-the-bytes-in-flight.md). Together they fill the links' queues, and a probe behind those looks like silence.

**Fix.** None yet. The line would have to take the small grants of long streams too, but not those of small queries.

**Test.** The expected failure `TestSmallFramesDoNotOverfillASlowLink`. The limit on the pause has moved there from `TestAnExportHasNoPauseUntilWritesAreLate`, so nothing enforces it until this is fixed.
