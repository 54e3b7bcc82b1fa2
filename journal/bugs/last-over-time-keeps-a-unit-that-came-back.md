# `last_over_time` keeps a unit that Prometheus drops a second time

**Class:** wrong answer. **State:** open, where only some series of the subquery have the mark.

**Found by** a model that tested PromQL independently: 3 of 400,000 random expressions differed from Prometheus's engine, all in this way.

**How it showed.** `last_over_time(label_replace(abs(kw), "__unit__", "kW", "", "")[2m:1m])` has the label `__unit__`, and in Prometheus it has not. The values agree.
It is the same for a name or unit that a comparison with `bool` copies by `group_left`.

**Cause.** Prometheus marks each series whose name was dropped, for its option to drop names late. The mark stays when a unit is set again, and `last_over_time` of a subquery acts on it even with that option off.

**Fix.** The plan works out from the expression which series have the mark (`internal/promql/marks.go`). It drops the labels again if all have it, or if the others have no such labels. That covers the cases above.

Left: an `or` whose one side has the mark and whose other keeps a name, and a `label_replace` of `__name__` that matches only some series. There the mark would have to travel in every record and through aggregations.
Taking a series without a name for marked was considered, but would drop labels that Prometheus keeps.

**Test.** `TestLastOverTimeDropsAUnitThatCameBack` in `internal/promql`. `TestLastOverTimeDropsAUnitThatCameBackOnOneSideOfOr` is expected to fail.
