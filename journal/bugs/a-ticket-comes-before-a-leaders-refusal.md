# A ticket comes before the refusals that only a leader makes

**Class:** outage. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** A replacement beyond a token's `--max-new-series` gets 428, and its 400 only with the ticket. By the code, so it is for a deletion's cost and a full disk.

**Cause.** A leader finds those out in a call that would save the edit.

**Fix.** None yet. It needs a call that prepares an edit and appends nothing. [Retention and bad times](a-ticket-is-judged-at-the-wrong-time.md) need none, and come first.

**Test.** Expected to fail: `TestTheLimitOnNewSeriesComesBeforeATicket`.
