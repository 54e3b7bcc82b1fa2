# `increase` took time in the square of its range

**Class:** promise. **State:** fixed.

**Found by** a model that ran a year of one meter's readings, 10 s apart.

**Cause.** After each piece of at most 1,536 samples, a window copied all that it held to the start of its buffer. `increase(kwh[360d])` took over 3 s, 16 times as long as over 90 days.

**Fix.** A window that holds more than two pieces leaves them where they are, and `append` moves them when the buffer is used up. Smaller ones still copy, so they never allocate. The same queries then took 0.087 s and 0.039 s, in single runs on a shared machine.

**Test.** `TestALongRangeIsNotCopiedForEachRun` in `internal/promql` counts the samples that move.
