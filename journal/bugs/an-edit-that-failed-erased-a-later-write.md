# An edit that had failed erased a later write

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** A root's link failed as it sent a deletion or replacement to the leader, and the root answered 503. The client then wrote into the edit's range through another root, got 204, and read the sample back. The link recovered, TCP delivered the call, and the sample was gone. `sluice delete` did the same after it had exited with 1.
An edit that a gateway had answered with 504, and delivered within its ticket's 8 s, did so too. The manual stated that as [an assumption](../what-no-protocol-can-end.md#an-edit-without-an-answer-may-still-be-running).

**Cause.** A leader refused a late edit only if another edit had come since. A plain write left no trace that it could check, and a repeat of a saved value left no sample either.

**Fix.** Every edit [declares its intent](../declaring-an-edit.md) to the leader while its client is known to wait. The leader screens all later writes, replacements and restores against that, and the edit changes none of them. The commands and the Go client now get a ticket for each attempt, so this also holds if they fail or are killed.

**Test.** `TestAnEditThatHasFailedChangesNoLaterWrite`, `TestAnUnansweredEditChangesNothingThatWasConfirmedSinceItsTicket` and, on real processes, `TestACommandThatFailedChangesNoLaterWrite`. `TestIntentsCatchMutants` takes out each rule. The replica simulation no longer lets an edit that has returned an error undo a write that began later.
