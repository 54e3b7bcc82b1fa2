# On a full server, a write that cannot fit holds up small ones

**Class:** promise. **State:** fixed.

**Found by** a model that tested the latest fixes independently.

**How it showed.** Fifty slow readers had filled a root of 64 MiB. One sender retried a write of 16,000 series in 1.7 MB, for which there was no room. Another sent 10 series a request.
It made 4 requests in 12 s, each took 5 s, and some got 503 although 5.4 MB were free and they needed 0.4 MB. Without the large sender it made 212, of 0.01 s each. With the large body compressed to 130 KB, it made 86 in 8 s.

**Cause.** Smaller claims may pass one that waits only for other classes. `admit` in `internal/base/flow/queue.go` takes that to mean that the claim's class holds nothing.
But a large body is read ahead into Work memory, which its write keeps while it queues. It is the mistake by which [a write waited for its own body](a-write-waited-for-its-own-body.md), in the next condition.

**Fix.** Memory that only waiters hold no longer closes the queue. That alone would let later bodies pass too, and sit on the memory that the large write needs.
So a body now says what its write will claim next (`ParkBody`), and is read ahead only if that leaves room for this claim, for those of the other bodies, and for any earlier claim that could fit.
What else passes only runs and ends, and the queue closes until it has. A write that cannot fit beside the streams holds nothing, and never closes the queue.

On the same root the small sender then saved 153 requests in 10 s, none slower than 0.05 s. A sender of 8,000 series, which barely fit, saved 124 of 124 beside twenty of 2,000.

Two trial builds fell short. The first counted bodies only while their writes queued, not while they were read: eight senders of 5,000 series still kept each other out.
In the second, three writes that could not fit filled the quota for bodies, and a sender of 2,000 series waited 5 s for it. They now wait for room before they take a share.

Large parameters of a query now also tell the queue what they hold. A write that outgrows what it reserved still does not. It queues only when the ledger has no room for the missing bytes, and no run showed that to hold others up.

**Since then,** [pools](../pools-in-place-of-classes.md) have replaced this fix. A write that may not fit has a queue of its own.

**Test.** `TestWritesThatCannotFitHoldUpNoOtherAndGoOnWhenAFullServerEmpties` in `internal/httpapi/prom`.
