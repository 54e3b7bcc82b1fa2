# A correction of one column made a second series

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model), who used import as a planner would.

**How it showed.** With `--label __name__=load`, a file of `kw,kvar` gave `load{column="kw"}`, and its correction of `kw` alone gave `load`. The sum was 220 kW for 120.

**Cause.** The label `column` was set only for several columns, and an empty column counted as one.

**Fix.** Import stops if the cluster has the other form within 35 days, or if one run would write both. Always setting the label was rejected: it would move every job with one column to new series.

**Test.** `TestACorrectionReplacesWhatItCorrectsOrStops` in `internal/dev/e2e/planners`.

**Cost.** One more query for such imports.
