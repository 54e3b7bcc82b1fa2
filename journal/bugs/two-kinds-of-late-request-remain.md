# Two kinds of late request can still land

**Class:** loss. **State:** open.

**Found by** the model that built [the tickets](../tickets-for-late-requests.md), by reading them.

**How it showed.** An edit is held up with its ticket. Its client does not repeat it, but writes into its range. The edit arrives within the ticket's 8 s, and erases that write.
And an admin request without a ticket, from cbf88cf3's `sluice` or from `curl`, is taken whenever it arrives.

**Cause.** A store remembers its recent edits, but not its writes. Admin requests need no ticket.

**Fix.** None yet. If writes ended tickets, no deletion of a live series with an open end could ever succeed. Demanding a ticket of admin requests would stop the last release's commands, `override` among them, in the midst of an upgrade. The next release can do so.

**Test.** Expected to fail: `TestATicketEndsWithAPlainWrite`, `TestAnOrderWithoutATicketIsRefused`.
