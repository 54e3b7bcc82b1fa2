# An estimate counted only the series of the last step

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the clients independently, and by a model that tested PromQL independently.

**How it showed.** For 100 meters of which 90 stop at noon, `--estimate` of a query said 10 series, and with `--day today` 0. For `--match` with `--step` at an instant between two readings it said 0 too.

**Cause.** The count came from the survey, which evaluates a query's last step, or lists the series that have raw samples in the range. The estimate's own sample, which has all steps, was scaled to that count.

**Fix.** A first fix had the survey read all steps of a small query, which left large ones and `--match`. Now the estimate's own sample gives the count if it is the whole result, or differs from the survey by four standard deviations. A large query that combines series cannot be thinned fairly, and is still counted at its last step.

**Test.** `TestAnEstimateCountsTheSeriesOfAllSteps` in `internal/dev/e2e/exports`.
