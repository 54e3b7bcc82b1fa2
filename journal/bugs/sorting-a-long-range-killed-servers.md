# Sorting a long range took unreserved memory, and could not be cancelled

**Class:** crash. **State:** fixed.

**Found by** a model that tested PromQL independently, and the cancellation by one that tested the query tree.

**How it showed.** Two `quantile_over_time(0.99, grid_hz[12d])` at once, over a reading a second, had the OS kill a leaf of 256 MiB. Longer ranges did the same at 2 GiB.
`mad_over_time` over 7.9 million samples held 481 MiB for 6 s after its client had left.

**Cause.** A window reserves 64 bytes for each sample. Prometheus's two functions copy the range into 48-byte elements, anew at each step, on top of the window and its copy for the call.
With the last step's copy not yet collected, that is 136 bytes. They sort within one call, which nothing can interrupt.

**Fix.** Both have kernels of their own. These sort one copy of the values, 8 bytes each, which is used again at the next step, and count each comparison as work.
No other range function allocates by its range. Elsewhere, a `quantile` now reserves what its slices really hold, a histogram reserves before it grows, and a ranking makes its list of winners at its final size.

Reading a long range was also quadratic, since the spacing of all held samples was measured again for each new piece. It is now measured only when a step can be decided.

**Test.** `TestNoRangeFunctionAllocatesAtEachStep` and `TestASortStopsAtOnceWhenItIsCancelled` in `internal/promql`.
