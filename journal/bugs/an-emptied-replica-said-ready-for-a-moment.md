# An emptied replica said ready for a moment

**Class:** promise. **State:** fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** A replica whose disk was emptied said ready before it had any data. The case passed in two later runs, but it is a race.

**Cause.** A voter that began as a spare starts as one on an empty disk. It was ready once the map had answered, even if that gave it a seat.

**Fix.** A spare is not ready while the map has a seat for it. That rule read the layout before it checked that the map had answered, which left a shorter race. `Tenant.Awaits` reads them in the other order.

**Test.** `TestASpareThatHasASeatIsNotReady`. No test forces the shorter race.
