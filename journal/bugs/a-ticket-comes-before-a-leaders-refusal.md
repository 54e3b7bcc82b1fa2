# A ticket comes before the refusals that only a leader makes

**Class:** outage. **State:** closed as stated behaviour.

**Found by** an independent tester (a model).

**How it showed.** A replacement beyond a token's `--max-new-series` gets 428, and its 400 only with the ticket. By the code, so it is for a deletion's cost and a full disk.

**Cause.** A leader finds those out in a call that would save the edit.

**Fix.** None: the refusal is explicit, and [the manual](../../docs/deleting.md#tickets) says when it comes. An earlier one needs a call that prepares an edit and appends nothing. [Retention and bad times](a-ticket-is-judged-at-the-wrong-time.md) need none, and come first.

**Test.** `TestAReplacementBeyondTheLimitOnNewSeriesIsRefusedAfterItsTicket`.
