# A deletion or replacement that names no attempt can land after its client has given up

**Class:** loss. **State:** fixed.

**Found by** a model that read the project's own journal, and then reproduced it.

**How it showed.** A root is frozen. `curl` sends it a deletion, times out, and closes. The operator deletes through another root, and saves the right value. The first root thaws.
Sent straight to the root, the late request did nothing in 100 of 100 tries, since the root saw the hang-up. Through a relay that passes the hang-up on 3 s late, it erased the correction in 20 of 20.

**Cause.** The request carries nothing that dates it or names it.

**First fix.** A server then [refused an edit that it has held up](../refusing-a-stale-edit.md): one that lay unread, lived through a freeze, or waited while the server was cut off from the shard. That ended the case above.
The hang-up check now covers plain writes too, which could bring back what a later deletion had removed. The manual allows that for a request without an answer, but the check costs only one system call.

That left a request that is held up outside a server. This file then argued that no fix exists, since a late request and a new one are the same bytes. But the server can refuse both.

**Fix.** Such an edit now gets 428 and a [ticket](../tickets-for-late-requests.md), and counts only when it comes again with that. A later edit of the same samples ends the ticket, and so do 8 s. [One narrow case](two-kinds-of-late-request-remain.md) remains.

**Test.** `TestAnUnnamedEditThatGotNoAnswerHasNoLaterEffect` and `TestAFrozenServerRefusesAnUnnamedDeletionThatItHeldUp` in `internal/dev/e2e/edits`, and those of `internal/storage/replica/ticket_test.go` and `internal/write/stale_test.go`. `TestTicketsCatchMutants` takes out seven rules.

**Cost.** A script that deletes or replaces needs two requests.
