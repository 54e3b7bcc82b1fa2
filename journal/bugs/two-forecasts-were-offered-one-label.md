# Two forecasts were offered one label

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Files under `Peak load forecast 2035` and `2040` were both offered `--label 'title=Peak load forecast'`. With `--replace`, one overwrote the other.

**Cause.** A word like "peak" made every number in its line a total, which the label leaves out.

**Fix.** The label keeps a year there, unless it has a cell of its own.

**Test.** `TestThePrintedLabelDiffersWhereTitlesDo` in `internal/dev/e2e/planners`.

**Cost.** None known.
