# A wrong retention on two replicas is final at once, if it is wrong by two days or less

**Class:** loss. **State:** open.

**Found by** a model that listed what the manual and the journal admit.

**How it showed.** Retention was `10d`. Two replicas were restarted with `9d`, and corrected a minute later. The oldest day was gone.

**Cause.** A step of up to two days looks like the daily one, or like that after a day's outage, and only larger steps are held for 24 hours.

**Fix.** None was made. Holding every step would end it, at the price of one more day on every disk, and of a day's wait whenever an operator lowers retention to free a full one. Holding only the steps that come with a changed setting needs that setting in the log, and would still miss two wrong clocks.

**Test.** `TestASmallStepOfTheCutoffCanBeTakenBack` in `internal/storage/replica`, expected to fail.
