# A leader that could not seal stopped deletions

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Each sync of the leader's `store` gave EIO. It said ready, and the 17th deletion got 503 for good.

**Cause.** Deletions are refused at 16 frozen memtables, but a leader counted as unfit only at 64.

**Fix.** `Store.SealFailure` reports the last seal's error, and has it tried again every 5 s. Such a replica is not ready, says why, and hands the lead over. It still takes samples while it can, so that the same fault on all three stops writes no sooner than before.

**Test.** `TestALeaderThatCannotSealHandsOver`.

**Cost.** One failed seal moves the lead.
