# `last_over_time` keeps a unit that Prometheus drops a second time

**Class:** wrong answer. **State:** open.

**Found by** a model that tested PromQL independently: 3 of 400,000 random expressions differed from Prometheus's engine, all in this way.

**How it showed.** `last_over_time(label_replace(abs(kw), "__unit__", "kW", "", "")[2m:1m])` has the label `__unit__`, and in Prometheus it has not. The values agree.
It is the same for a name or unit that a comparison with `bool` copies by `group_left`.

**Cause.** Prometheus marks each series whose name was dropped, for its option to drop names late. The mark stays when a unit is set again, and `last_over_time` of a subquery acts on it even with that option off.

**Fix.** Not tried. The mark is per series, and after `or` only some have it, so it would have to travel in every record. That would only take away a label which the query asks for. The manual lists the difference.

**Test.** `TestLastOverTimeDropsAUnitThatCameBack` in `internal/promql`, expected to fail.
