# Two disks went back in time, and only a root knew what they had lost

**Class:** loss. **State:** fixed.

**Found by** a model that tried the manual's admitted limits on real processes, and one that followed leads in the core.

**How it showed.** Three ways. A and B went back to snapshots while C had been frozen during 10 saved writes: exports said `complete` with 10 or 11 of 20. A went back to a copy from before a start that C had missed, beside an empty B: 10 of 110. `sluice init` on all three disks, or on two beside an empty one: 0 of 20. All replicas were ready each time.

**Cause.** No disk that was left had any trace of the lost writes. The root that had confirmed them had, and nobody asked it.

**Fix.** A reply to a saved write now names its entry, and a query server remembers the last for each shard. A replica asks the roots when it starts. If a peer is recovering too, it waits up to 2 s for their answers, and blocks if no log reaches that entry. The timeout decides only whether a loss beyond the promise is seen. A reply grows by 16 bytes, in a place that older servers skip. The first version asked the lowest tier instead of the roots; the simulation has one tier, so only the test with real processes caught that. What stays open is in [its own entry](a-loss-that-nobody-remembers.md).

**Test.** `TestInitOnEveryDiskDoesNotPassForAWholeShard` in `internal/dev/e2e/replicas`; the script `witness` and the move `fork` in `internal/storage/replica`.
