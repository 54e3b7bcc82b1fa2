# An emptied replica said ready for a moment

**Class:** promise. **State:** open.

**Found by** an independent tester (a model), on real processes.

**How it showed.** A replica whose disk was emptied said ready before it had any data. The case passed in two later runs, but it is a race.

**Cause.** Not known.

**Fix.** None yet.

**Test.** None yet.
