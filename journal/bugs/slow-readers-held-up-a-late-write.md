# Slow readers of an archived day held up a late write

**Class:** promise. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** With storage nodes of 64 MiB and a store that takes 50 ms, a late write of 2,000 series took over 30 s beside 200 slow readers of that day.

**Cause.** The write got one reader's share of the memory for archived days, so each round trip fetched only a few chunks.

**Fix.** A write takes a quarter of what is free in the pool for calls, if that is more. Readers cannot fill that pool. Only one write does so at a time, since live writes need the rest.

**Test.** `TestSlowReadersDoNotHoldUpALateWrite` in `internal/storage/store`: 100 s of simulated time before, and 1.5 s after.
In one run on real processes, with one shard and the figures above, the write took 0.2 s alone and 1.5 s beside the readers. Without the fix it had no answer when we ended the run.

**Cost.** Other calls have a quarter less memory while that write waits for the bucket.
