# Two kinds of late request could still land

**Class:** loss. **State:** fixed. For edits it was a stated assumption at first, and is now [fixed too](an-edit-that-failed-erased-a-later-write.md).

**Found by** the model that built [the tickets](../tickets-for-late-requests.md), by reading them.

**How it showed.** An edit is held up with its ticket. Its client does not repeat it, but writes into its range. The edit arrives within the ticket's 8 s, and erases that write.
And an admin request without a ticket, from cbf88cf3's `sluice` or from `curl`, is taken whenever it arrives.

**Cause.** A store remembers its recent edits, but not its writes. Admin requests need no ticket.

**Fix.** An admin order without a ticket now gets 428. The commands of the last release send tickets.

For edits we argued, wrongly, that one without an answer may still be running, as a timed-out statement may in any database. The server sees the same messages whether the client has given up and written, or still waits while another sender writes.
We tried to break that argument, on paper:

| Idea | Why it fails |
|---|---|
| A write ends the tickets whose range it meets | A deletion of live series with an open end would never succeed, nor any edit beside a backfill or a sender's retries. |
| The edit acts as of its ticket, and spares later writes | A client that has written, and then sends the second request, gets 204 and still sees the samples. That trades a loss for a wrong answer. Stores would also have to date each sample. |
| Leaders hold back writes to the range while a ticket is open | This is the only one that would lose nothing. But a request that changes nothing would stop live writes for 8 s, and again with each retry. Each new leader would have to learn of the tickets. |
| The server notices that the client has hung up | It does already. A proxy that has answered 504 keeps its own connection open. |
| A shorter ticket | It narrows the window and ends nothing: an edit that has begun on one shard must go on to the others, however late. |

A client that names its attempts can withdraw them, and the commands and the Go client do.

**Test.** `TestAnOrderWithoutATicketIsRefused`. `TestAnUnansweredEditChangesNothingThatWasConfirmedSinceItsTicket`.
