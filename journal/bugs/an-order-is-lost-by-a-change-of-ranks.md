# An order is lost by an operation that changes ranks

**Class:** wrong answer. **State:** fixed.

**Found by** the model that wrote the engine, which put it in the manual.

**How it showed.** For values of -3, -1 and 1, the instant query `abs(sort(m))` lists 1, 1, 3. Prometheus lists 3, 1, 1. The series and their values are right.

**Cause.** Streams are in label order, so the answer is ranked again at the end, by its final values.

The same lost the order of `round(sort(x))`, of `sort(x) * y`, of `sort(a) or sort(b)`, and of `sort_by_label` once its label was overwritten.

**Fix.** Each series gets a place where it leaves the ranking, on the root (`internal/promql/place.go`). Functions and relabels pass series on one by one, so one variable carries it. Joins and the search for duplicates
sort their input, and keep the places in a table meanwhile. The stream stays in label order, and each series has a second point with its number in the answer. The leaves see nothing new.
If only filters follow the ranking, the answer is ranked at the end as before.

| Not taken | Why |
|---|---|
| A hidden label | It changes what matches, and which series count as the same. |
| A second evaluation without the outer operations | It doubles the work, and may see other data. |
| Prometheus's engine on the ranked list | It would hold the other side of a join, which may be millions of series. |

It costs some 200 bytes and the labels for each series of the answer, and for each that enters a join. What follows the ranking now runs on the root.

**Test.** `TestAnOrderOutlastsAChangeOfRanks` in `internal/promql`.
