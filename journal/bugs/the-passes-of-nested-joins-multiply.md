# The passes of nested joins multiply

**Class:** promise. **State:** fixed.

**Found by** a model that followed a lead: three nested joins under faults had once taken over 240 s.

**How it showed.** It takes no fault. On servers of 64 MiB and a very busy machine, an export of two nested joins over 2,000 meters and 1,101 steps took 2 s. With a third join it took 160 s,
and 195 s while leaves, mids and replicas were killed and paused. Both had the same checksum. The manual allows the root 16 passes over a query's input.

**Cause.** The result of most joins is not sorted, so the next operator sorts it in a table on the root. Each pass of that table computes its whole input again, with all the passes of the tables below.
The limit of 16 holds for each table, and not for their product. In a test whose tables take 8 passes, one join reads its input 73 times, two joins 577 times, and three 4,609 times.

**Fix.** All of a query's operators draw on one budget, of 32 passes on the root. Beyond it the query is refused as one that never fits, so a few that used to complete after minutes now fail.
A budget of 64 let a table that other queries crowd out read its input 48 times in vain. Joins that match on the same labels could hand on their order, and need no table between them; that is not built.

**Test.** `TestThePassesOfNestedJoinsDoNotMultiply` in `internal/promql`.
