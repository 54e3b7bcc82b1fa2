# Cancelled statistics ran on

**Class:** promise. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** With 55,000 label names, a root worked for a minute after its client had gone.

**Cause.** It looked at the context only between frames.

**Fix.** It looks after each series.

**Test.** `TestCancelledStatisticsEndWithinAFrame`.
