# A replacement of other series ended a ticket

**Class:** promise, in no release. **State:** fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** While `import --replace` corrected one metric, 3 and 4 of 20 tickets for the deletion of another lapsed. No node had failed.

**Cause.** The leader [screens a waiting call again](an-edit-erased-a-write-that-waited-in-the-leader.md) as it appends it, where a series without its key counts as selected. Only a plain write was then judged again, with its keys. A replacement ended the intent at once.

**Fix.** A replacement is judged again too. As with a write, its third try ends the intents that it may meet, so that a stream of edits cannot starve it.

**Test.** `TestAWaitingReplacementOfAnotherSeriesEndsNoTicket`.
