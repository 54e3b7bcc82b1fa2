# A query with `range()` failed when its export was divided

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tried files as people save them.

**How it showed.** `sum_over_time(kw[range()])` failed with "duration must be greater than 0" under `--parallel`, `--parts`, `--estimate` and `--in-cluster`. With `--day`, the estimate was 0 series where the export had 2.

**Cause.** The survey moved the query's start to its last step, to evaluate one step for all. That changed `range()` and `start()` too.

**Fix.** The plan [keeps the range, and evaluates the last step](../comparing-before-resuming.md#a-survey-of-a-query).

**Test.** `TestASurveyOfAQueryKnowsItsWholeRange` in `internal/dev/e2e/exports`.
