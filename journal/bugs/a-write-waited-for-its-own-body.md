# On a full server, a write waited for the memory of its own body

**Class:** promise. **State:** fixed.

**Found by** a model that tested the latest fixes independently.

**How it showed.** Fifty slow readers had filled a root of 64 MiB. Three writers sent 2,000 series a request, and 6 of 9 writes got 503 after 5 s, although twice their need was free. With 200 series a request, all were saved.

**Cause.** A queued claim must leave 8% of the ledger free, unless its class holds nothing, since then nothing would ever make room. On this root a write fitted only by that exception.
But a body of over 128 KiB is read ahead into Work memory, which the write keeps while it queues for the rest. So its class was never empty.
The first guess was that the writers held each other up. They do, but one alone failed too.

**Fix.** A waiter says what it holds, and the exception applies when waiters hold all of their class. The order of the queue and the ledger's limits are the same.
On the same root, the three writers then saved 952 of 952 requests in 20 s, none slower than 0.07 s, and eight writers 97 of 97 in 10 s, none slower than 1.6 s.
Such a server takes these writes one at a time, and a sender that is slow with its body still delays the others. Twenty writers [still failed](writers-connections-crowd-out-their-writes.md).

Two other claims wait while they hold Work memory, and were left as they were: large parameters of a query, and a write that outgrows what it reserved.

**Since then,** [pools](../pools-in-place-of-classes.md) have replaced this fix. Bodies and saving no longer share a queue.

**Test.** `TestBodiesThatWereReadAheadKeepNoWriteOutOfAFullServer` and `TestLargeBodiesLeaveRoomForTheirWritesOnAFullServer` in `internal/httpapi/prom`.
