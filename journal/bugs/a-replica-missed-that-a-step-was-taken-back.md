# A replica that missed the taking back of a step kept its old hold

**Class:** loss. **State:** fixed.

**Found by** a model that read the code for leads. The simulation then showed it.

**How it showed.** A wrong retention hid 16 days for 23 hours. C stopped. The setting was corrected, and then mistyped again. C returned, led, and deleted those days for good an hour later.

**Cause.** A replica ended a hold only when it saw the cutoff lower than the hold's. It does not look while it catches up, and a refill skips those entries.

**Fix.** The store notes the index of the last command that took the cutoff back. A hold counts only while that index is the one with which it began.

**Test.** `TestAStepIsHeldAnewByAReplicaThatMissedItsRetreat` in `internal/storage/replica`.
