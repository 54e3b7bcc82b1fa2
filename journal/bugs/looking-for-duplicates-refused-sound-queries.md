# Looking for duplicates got queries refused that had none

**Class:** promise. **State:** fixed.

**Found by** a model that tested the fix for [equal labels](series-with-the-same-labels-counted-twice.md) independently. No release had it.

**How it showed.** On 1.2 million generated series, 2 shards and servers of 64 MiB, over 181 steps, seven queries that the last release answers in 2 to 6 s were refused for their passes, or timed out at 40 s.
Four needed no unusual data, such as `sum by (vendor) (volts * on (feeder) group_left (tariff) info / 1000)` and `sum(abs(a or b))`.
Three, such as `sum by (device, phase) (max_over_time(volts[5m]))`, failed once a single new meter had a `__unit__`.

**Cause.** Two things, which both gave the root more than its 16 passes can hold.
After any `label_replace`, `group_left` with labels, or `or`, the plan gave up all that it knew of the series' labels. So the next operation that dropped a name had the root sort every series, even if they had no names left.
And where series did differ, they came to the root in label order, so the groups were formed there and not on the leaves.

**Fix.** The plan now gives up only the labels that were set. `or` keeps what both sides know of labels that it does not match on, but only until they are grouped:
in `max by (__name__, x) (a or b) * 2` two groups can collide although no two series do.
If the groups do not fit one table on the root, the leaves send the series sorted by group, and the root adds them up as they pass. The seven queries take 3 to 7 s, and give the last release's answers.

Sorting by group from the start would be simpler, but it makes the leaves sort every series, which a query with few groups does not need. A separate reading that only looks for duplicates would miss a twin that is saved between the two.
The choice after one table has a cost. Groups that need a few root passes, of series that would take a leaf more than its 256, are refused. That was not measured.
[One form remains](labels-set-on-the-root-take-its-passes.md).

**Test.** `TestLookingForDuplicatesTakesNoPassesOnTheRoot` in `internal/promql`. `TestRandomCollisions` compares expressions that drop, set and match on labels with Prometheus's engine, so that the plan assumes nothing false.
