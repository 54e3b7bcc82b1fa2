# A salvage saved a refused value, after it had given up the saved one

**Class:** wrong answer. **State:** fixed.

**Found by** the test of random salvages, whose seed 11 failed in one run of five.

**How it showed.** After an override of damage, the shard showed the second of two values for one time, which had been refused. It takes a log with writes from before version 5, which were logged without their outcome, and a segment that no replica can read.

**Cause.** Such a write is compared with the store once more, and a sample is given up if that meets damage. The segments to read were chosen once for each run of samples. So the first value, which came in a run, met a damaged segment, and was given up. The second came by itself, an index in memory ruled that segment out for its time, and it was saved. Whether the store had built that index was a matter of timing.

**Fix.** The segments are chosen for each sample by itself.

**Test.** `TestASalvageTreatsATimeAlikeInARunAndByItself` in `internal/storage/replica/salvage`.
