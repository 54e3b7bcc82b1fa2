# Gaps were sent after their memory was given back

**Class:** promise. **State:** fixed. It was a hole in [the fix for a trailer's gaps](a-trailers-gaps-were-not-on-the-ledger.md).

**Found by** the model that made that fix.

**How it showed.** Only in tests that read the ledger. While `/export/trailer` sent its answer, nothing was reserved for it. A task's outcome of 1 MiB had 8 KiB on its worker while the link was blocked, and 32 KiB on the root.

**Cause.** A result holds the memory for its gaps, and both closed it before they encoded their answer. No call's reply was counted while it waited for its link.

**Fix.** A trailer's query stays open until the trailer is sent. A reply that is larger than its request is charged to Background memory until it is written, and so is a large answer that a root passes on.
These cannot be refused, since their bytes exist already, but others then find that much less. A worker still encodes an outcome between the two reservations, which waits for nothing.

**Test.** `TestATrailersQueryIsOpenUntilItsGapsAreSent` in `internal/httpapi/export`, `TestALargeReplyIsReservedUntilItIsWritten` in `internal/link/transport`, and `TestALargeAnswerIsReservedUntilItIsPassedOn` in `internal/httpapi/task`.
