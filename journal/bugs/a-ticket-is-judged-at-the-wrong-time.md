# An edit's ticket is judged at the wrong time

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A deletion that waited for its shard erased a write from 8.8 s after its ticket. A replacement of 1.5 MiB at 66 KiB/s got 428 for ever. A ticket also served any other request, 428 came before the 400 for retention or a bad time, and the printed `curl` exited with 0 on a refusal.

**Cause.** The age was checked once, when the body had arrived, and allowed for 128 KiB/s. The ticket recorded nothing of its request.

**Fix.** The age is checked as the first call leaves. The ticket lasts longer by the time that the first body took, or by its size at 64 KiB/s, and holds the request's hash. Leaders name their cutoff with their last edit, so a replacement that can save nothing gets its 400 at once.
One that can save some still gets 428 first, or those would never be saved. A token's limit on new series is also found only by the second request.

**Test.** `TestAnEditDoesNotBeginAfterItsTicketsTime`, `TestATicketLastsForASlowUpload`, `TestATicketCountsOnlyForItsOwnRequest`, `TestOtherRefusalsComeBeforeATicket`, `TestTheCommandInARefusalMakesTheEdit`.

**Cost.** A deletion that waits over 8 s for earlier ones gets 428. A large replacement's ticket lasts twice as long.
