# A wrong retention on two replicas was final at once, if it was wrong by two days or less

**Class:** loss. **State:** fixed.

**Found by** a model that listed what the manual and the journal admit.

**How it showed.** Retention was `10d`. Two replicas were restarted with `9d`, and corrected a minute later. The oldest day was gone.

**Cause.** A step of up to two days looks like the daily one, or like that after a day's outage, and only larger steps were held for 24 hours.

**Fix.** Every step is held for 24 hours of running time, each by its own count. Before, a small step that followed a held one became final with it.
Only the oldest count is saved, since the log's state must fit 1 KiB. So a restart can delay a later step by up to a day, and never hastens one.

It costs one more day on every disk, and a sync of the log's state every ten minutes. Lowering retention frees space only after a day; a deletion of the hidden days does so at once.
A leader of an earlier release still makes small steps final.

We weighed two cheaper rules. Holding only the steps that come with a changed setting misses two wrong clocks. Letting one step pass for each 24 hours of running time
spares the day of disk, but still needs the hold for every other step, and a wrong step uses up the allowance if it comes just before the right one.

**Test.** `TestASmallStepOfTheCutoffCanBeTakenBack` and `TestEachStepIsHeldForItsOwnDay` in `internal/storage/replica`.
