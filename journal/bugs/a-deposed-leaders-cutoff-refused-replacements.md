# A deposed leader's cutoff refused replacements for good

**Class:** outage. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** The retention was raised from 2 to 30 days while a leader was paused. When it woke, replacements got 400 for a day that had just taken a write.

**Cause.** To [refuse before a ticket](a-ticket-is-judged-at-the-wrong-time.md), the server believed the cutoff in the answer to `Locate`. A replica gives that without confirming its term.

**Fix.** That cutoff is now a hint. If it would refuse the request, the server asks again, and the leader answers once a peer has confirmed its term and it has applied what is committed. Otherwise the edit gets a ticket, and the log decides.
Confirming every `Locate` was rejected: writers use it to find a leader, and need the answer at once.

**Test.** `TestOnlyALeaderThatStillLeadsRefusesAReplacementAsExpired`.

**Cost.** Two more round trips for such a refusal. A server that reaches the leader only through a follower gives its 400 after the 428.
