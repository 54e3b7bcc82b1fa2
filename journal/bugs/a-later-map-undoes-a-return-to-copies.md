# A later map undoes a return to copies

**Class:** loss. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** After all disks go back to copies, one later disk can undo newer writes, if its map was rebuilt or has seen over eight restarts of the cluster.

**Cause.** A value lists only eight cold rounds, and a forced round begins the list anew.

**Fix.** None has been tried for what is open.

**Test.** Expected to fail: `TestAnAbandonedLineWithAForcedRoundOrManyRestartsIsAFork`.
