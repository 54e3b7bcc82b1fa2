# `last_over_time` kept a unit that Prometheus drops a second time

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested PromQL independently: 3 of 400,000 random expressions differed from Prometheus's engine, all in this way.

**How it showed.** `last_over_time(label_replace(abs(kw), "__unit__", "kW", "", "")[2m:1m])` had the label `__unit__`, and in Prometheus it has not. The values agreed.
It was the same for a name or unit that a comparison with `bool` copies by `group_left`.

**Cause.** Prometheus marks each series whose name was dropped, for its option to drop names late. The mark stays when a unit is set again, and `last_over_time` of a subquery acts on it even with that option off.

**Fix.** The plan works out from the expression whether series with the mark, and without it, can have such labels (`internal/promql/marks.go`). If only one kind can, it drops them from all series or from none.

A first fix stopped there, and left an `or` whose sides differ, and a `label_replace` of `__name__` that matches only some series. It also missed that `absent_over_time` marks its result.
For those the plan now evaluates the subquery a second time, with each series' mark as its value (`marking.go`), and reads the two side by side. As in Prometheus, a series of `or` has the mark of its first point, and a group that of its last step.
Only such queries pay: they read their selectors two or more times, which counts towards the limit of 400 operators, and cannot use `allow_partial`. A series that is first written between the two readings [fails the query](a-series-written-between-two-readings-kept-its-unit.md).

| Not done | Why |
|---|---|
| Take a series without a name for marked | It drops labels that Prometheus keeps. |
| Put the mark in each record, or in a hidden label | Every match, group, tie and check for duplicates would have to pass over it. |
| Keep the marked series in a table on the root | Its memory grows with the result. |

**Test.** `TestLastOverTimeDropsAUnitThatCameBack` and `TestLastOverTimeDropsAUnitThatCameBackOnOneSideOfOr` in `internal/promql`.
`TestRandomExpressionsDropTheNamesThatPrometheusDoes` builds expressions in which names come and go. Of its first 500, 31 differed after the first fix, and now none of 20,000 does.
