# On a full server, a query that waits for memory stops the writes

**Class:** promise. **State:** fixed.

**Found by** a model that retested the fix for [a write that cannot fit](a-write-that-cannot-fit-holds-up-small-ones.md). The bug is older than that fix.

**How it showed.** 52 slow exports had filled a root of 64 MiB. One sender wrote 5,000 series a request, and another 10. A client retried a large query, which waited 3 s for memory each time.
Meanwhile both senders stood still, and saved under 30 writes each in 12 s, against about 100 without the query. Beside three such clients, both got 503 after 5 s. Nothing is lost.

**Cause.** A query keeps its parameters, some hundred bytes of Work, while it queues for Pinned memory. `parked` in `internal/base/flow` does not count those, so the ledger takes them for work that runs and will soon end.
A write that fits only without the headroom then waits for that end, and closes the queue to smaller ones. From reading the code, listings, tasks' long polls and rented links hold Work in the same way.

**Fix.** Parameters and writes are separate [pools](../pools-in-place-of-classes.md). The ledger no longer guesses which memory will soon be freed.

**Test.** `TestAQueryThatWaitsForPinnedMemoryHoldsUpNoWrite` in `internal/base/flow`.
