# --all-time spoiled a range with @

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** `increase(e[1d]) / increase(e[1d] @ T)` with `--step 1d --tz Europe/Oslo` gave 1 in a bounded export, and -0.0000016 with `--all-time`, as `complete`. An `anchored` range with `@` was wrong without `--tz` too.

**Cause.** A pinned range is computed once, at the first step, which was in the year 1. Prometheus's functions take the range's end as the step's time less an offset, and that `time.Duration` overflows beyond 292 years.

**Fix.** They are given the range's end as the time, and no offset. Only `predict_linear` needs the step's own time, and it does not look at the offset. Queries with `@` have [edition](a-night-stays-fresh-across-a-changed-engine.md) 2.

**Test.** `TestAPinnedRangeIsTheSameCenturiesFromItsStep` in `internal/promql`.
