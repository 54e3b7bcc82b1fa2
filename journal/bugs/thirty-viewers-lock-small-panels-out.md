# Thirty viewers lock small panels out

**Class:** promise. **State:** fixed.

**Found by** an independent tester (a model). 94bc2de8 has it too.

**How it showed.** Thirty viewers refreshed one dashboard with four fleet-wide panels, and two panels of one feeder. Half of the feeder's panels got 429, although the manual says that small queries pass the queues.

**Cause.** A query that waits for the cores is tried as a small one, but an expression has only one trial at a time. A query that found its expression on trial, or no free trial within a second, gave its chance up, and waited behind the large ones until it was refused. With thirty viewers that was the rule.

**Fix.** Such a query waits for its turn. One that resembles a query which was small has its own lane of trials. Identical queries are also [computed once](../sharing-work-between-viewers.md).

**Test.** `TestSmallPanelsAreNotRefusedBecauseOfLargeOnes` in `internal/query/admission`.
