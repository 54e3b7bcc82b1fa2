# Overlapping ranges were searched anew at every step

**Class:** slow. **State:** fixed.

**Found by** reading the engine for other cases of [the copied window](a-long-range-took-quadratic-time.md).

**How it showed.** For 50 series' year, `max_over_time(kw[30d])` at hourly steps took 31 s, and `increase(frames[180d])` at daily steps 5.0 s. Ranges that do not overlap took 0.1 s.

**Cause.** Several loops ran over a step's whole range, so the time was steps times samples: the minimum and maximum, the search for a counter's resets, the search for the range's end,
the test for even spacing, and the copy for Prometheus's functions, also for those that look at one or two samples.

**Fix.** A series keeps its *landmarks* from step to step: a counter's resets, or the samples that no later one beats. The end is found by bisection, long ranges are not tested for spacing, and those functions get only their ends.
The two queries then took 1.8 and 0.44 s, with the same bits.

Sums, averages, deviations and quantiles over time still visit each range. Prometheus's compensated sum depends on its order, so a running sum would give other bits.

**Test.** `TestALongRangeIsNotSearchedAtEachStep` and `TestRangesThatOverlapWidely` in `internal/promql`.
