# Series that come to have the same labels

## The problem

When a query drops or overwrites a label, two series can end up alike. Prometheus joins them, or refuses the query if both have a point at one step.
The two may lie on any shards. An aggregation adds them up on the leaves, long before they could meet, so they counted twice.

Even `sum(rate(m[5m]))` is exposed, since `__type__` and `__unit__` go with the name. So the answer had to be right for the commonest query, and keep it in the tree.

## Options

| Option | Verdict |
|---|---|
| Warn | It was the released behaviour. The warning came whether or not there was a pair, and the sum was wrong. |
| Always bring the series together on the root | Right, but every `sum(rate(...))` would send all its series to one core. |
| Cells carry a hash of the erased labels, and the root starts again if a group has two | Every cell grows, and an old leaf would refuse the commonest query throughout an upgrade. |
| A leaf fails when it meets a series with such a label | It cannot see that two shards have different names, and an old root would not understand the error. |
| **Ask storage first whether the selected series agree on the erased labels** | Built. If they do, any two differ in a label that is kept. It takes only selectors, which every release knows. |

A plan is compiled on the assumption that they agree, and lists the labels for each selector (`origin`). It then asks for one series that has any of them, other than the selector's name.
Usually there is none. For `__type__` and `__unit__` such series sort before the rest of their metric, so that is a seek and no scan. If there is one, it asks for a series unlike that one.
So a fleet in which every series has the same unit keeps its speed. If series differ, the plan is compiled again, and brings them together before the operation that needs it.

A twin could be saved between the question and the read. So the selector is narrowed to the values that were found, as with `__unit__=""`. That leaves out only writes which came after the query began.

A join needs no such sort. Two results with the same labels come from one match group, so it remembers that group's labels.

## What it costs

On 300,000 generated series, 8 shards and 4 leaves on one very busy machine, in three pairs of runs:

| Query | Before | After |
|---|---|---|
| `sum(rate(...))` of one feeder | 7.6, 8.0 and 8.6 ms | 11.9, 12.3 and 15.1 ms |
| `sum by (region) (rate(...))`, over the same sum of `last_over_time`, which asks nothing | 1.09, 1.16 and 1.10 | 1.07, 1.05 and 1.31 |
| `sum by (feeder)` of a `label_replace` that overwrites `feeder` | 230, 207 and 309 ms | 356, 390 and 296 ms |

The last kind now takes its series to the root. If its groups do not fit one table there, [the leaves sort the series by group](bugs/looking-for-duplicates-refused-sound-queries.md).

`sum by (feeder) (avg_over_time({plan="p07"}[1h]))` over the generated series is now refused, as Prometheus refuses it. It was the figure for the full tree: 30 million series into 8 million,
in 56 s (49 to 61) where the raw export took 45 (41 to 56), and in 53 s (48 to 53) with the groups scattered by `label_replace`. No other query has been measured there since.
