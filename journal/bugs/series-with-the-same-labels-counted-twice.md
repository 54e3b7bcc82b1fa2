# Series that came to have the same labels counted twice

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested PromQL independently against Prometheus 3.16. The manual admitted three of the forms.

**How it showed.** A meter of 10 kW that moved to another feeder made `sum by (feeder) (kw * on (meter) group_left (feeder) meter_info)` give 21 for 11, where Prometheus refuses the query.
So did a renamed metric, a new `__unit__`, and `label_replace`. `sum(max_over_time((kw / 1000)[2h:1m]))` gave twice Prometheus's answer once the series had gained a unit.

**Cause.** The compiler looked for such pairs only below an aggregation, on the leaves' part of a query, and only if the selector listed several names. It took one name to mean that dropping it is safe,
but `__type__` and `__unit__` go too. Joins checked their results only one to one. The random test skipped every query that Prometheus refuses, and its data had neither label.

**Fix.** Every vector tracks the labels that were erased, and each operation that could count or hide a pair first makes its input distinct: aggregations, `scalar`, `absent`, rankings, subqueries and filters.
[The design](../series-that-come-to-have-the-same-labels.md) keeps that cheap, and has its costs. A join refuses two equal results in a match group.

Some tests, and the checker, added up different metrics of one meter after dropping their names. Prometheus refuses those queries too, so they now keep the names or pick one metric.

**Test.** `TestSeriesThatComeToHaveTheSameLabels`, `TestRandomExpressions`, `TestATwinThatIsSavedDuringAQueryDoesNotCount` and `TestAggregationsStayInTheTreeIfSeriesAgree` in `internal/promql`.
Before the fix the first had 209 differences, and the second failed on 13 of its 15 sets of data. After it, 60,000 random expressions agreed with Prometheus, errors included.
