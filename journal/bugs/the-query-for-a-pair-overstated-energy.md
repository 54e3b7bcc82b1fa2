# The manual's query for a pair of senders overstated energy

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Two Prometheus servers scraped 60 meters every minute, 30 s apart. Each meter's register moved every 15 minutes. Either copy gave the true energy of a day, and the manual's query gave 12.5% more.

**Cause.** The query took `max without (_replica)` of the two rates. Each copy's window sees other jumps, so the maximum counts a jump whenever either has seen it. The page's test had counters that rose evenly, for which both rates are equal.

**Fix.** The query keeps the copy with more samples in the window, which does not depend on the values.
The manual's other recipes that choose among series, for a pair's gauges and for meters that have moved, choose by `timestamp`. None chooses by value.

**Test.** `TestSendersAPairDoesNotOverstateACounterThatJumps` in `internal/dev/e2e/prometheus` runs the query as the page has it.
