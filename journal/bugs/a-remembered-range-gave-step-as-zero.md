# Asked again, a query with `step()` gave 0 for its newest point

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** `avg_over_time(kw[1d]) * step() / 3600` gave 2400 at each step, and the second time 0 at the last.

**Cause.** The steps that are not remembered are compiled as a query of their own. If that is one step, its start is its end, and Prometheus's preprocessor gives `step()` as 0, as for an instant query.

**Fix.** A query with `step()` is remembered only for the very same range, like one with `range()`. So it is computed anew while its range reaches today.

**Test.** `TestAQueryThatKnowsItsStepIsNotComputedInParts` in `internal/httpapi/results`.
