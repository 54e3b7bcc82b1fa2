# On a full server, a write that cannot fit holds up small ones

**Class:** promise. **State:** open.

**Found by** a model that tested the latest fixes independently.

**How it showed.** Fifty slow readers had filled a root of 64 MiB. One sender retried a write of 16,000 series in 1.7 MB, for which there was no room. Another sent 10 series a request.
It made 4 requests in 12 s, each took 5 s, and some got 503 although 5.4 MB were free and they needed 0.4 MB. Without the large sender it made 212, of 0.01 s each. With the large body compressed to 130 KB, it made 86 in 8 s.

**Cause.** Smaller claims may pass one that waits only for other classes. `admit` in `internal/base/flow/queue.go` takes that to mean that the claim's class holds nothing.
But a large body is read ahead into Work memory, which its write keeps while it queues. It is the mistake by which [a write waited for its own body](a-write-waited-for-its-own-body.md), in the next condition.

**Fix.** None yet. A trial build left out what the waiters hold: `blocked[w.class] = held[w.class] > parked[w.class]`.
The small sender then saved 178 and 168 requests in two runs of 10 s, none slower than 0.04 s, and the tests of `internal/base/flow` and `internal/httpapi/prom` passed.
It was not adopted, because it is untested whether the writes that pass can starve a large one that would fit.

**Test.** `TestSmallWorkPassesAWriteThatWaitsOnlyForOtherClasses` in `internal/base/flow` is expected to fail. It passes with that change.
