# The passes of nested joins multiply

**Class:** promise. **State:** open.

**Found by** a model that followed a lead: three nested joins under faults had once taken over 240 s.

**How it showed.** It takes no fault. On servers of 64 MiB and a very busy machine, an export of two nested joins over 2,000 meters and 1,101 steps took 2 s. With a third join it took 160 s,
and 195 s while leaves, mids and replicas were killed and paused. Both had the same checksum. The manual allows the root 16 passes over a query's input.

**Cause.** The result of most joins is not sorted, so the next operator sorts it in a table on the root. Each pass of that table computes its whole input again, with all the passes of the tables below.
The limit of 16 holds for each table, and not for their product. In a test whose tables take 8 passes, one join reads its input 73 times, two joins 577 times, and three 4,609 times.

**Fix.** None was tried. A limit on the product would refuse queries that complete today. Joins that match on the same labels could hand on their order, and so need no table between them,
but other joins would gain nothing without a disk to sort on. A root whose tables hold a join's result takes one pass.

**Test.** `TestThePassesOfNestedJoinsDoNotMultiply` in `internal/promql`, expected to fail.
