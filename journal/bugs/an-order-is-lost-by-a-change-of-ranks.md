# An order is lost by an operation that changes ranks

**Class:** wrong answer. **State:** open.

**Found by** the model that wrote the engine, which put it in the manual.

**How it showed.** For values of -3, -1 and 1, the instant query `abs(sort(m))` lists 1, 1, 3. Prometheus lists 3, 1, 1. The series and their values are right.

**Cause.** Streams are in label order, so the answer is ranked again at the end, by its final values.

**Fix.** None was built. The rank would have to travel with each series through relabels and joins. As a hidden label it changes what matches and which series count as the same.
A second evaluation without the outer operations doubles the work, and may see other data. Put `sort` outermost.

**Test.** `TestAnOrderOutlastsAChangeOfRanks` in `internal/promql`, expected to fail.
