# Memory from a request's first byte to its last

"Reserve before you allocate" was a convention, and each new feature missed a place. The last two misses [let dashboards alone get a root killed](bugs/viewers-got-a-root-killed.md). Both lay outside a query's life: its plan before admission, and its answer after the close. So we changed who owns a handler's memory, and added a defence that does not trust the ledger.

All figures are from a machine of 32 cores that nine other jobs shared, at a load of 100 to 200. Peaks of memory mean something there, and rates little.

## The request owns it

`route.Mux` begins a `flow.Request` for every handler, and ends it when that returns. A `params.Form` puts its parameters and whatever it parses there. A query that closes passes its caller's buffers there, and the handler shrinks them to what is still unsent. Handlers release none of this, so they cannot do so too early.

We did not make it a single reservation of a fixed size for each route. A PromQL answer may need 2.3 MB, and 8,000 waiting viewers would then be 18 GB. So a waiter pays for its plan alone.

- **A wrong guess: that a plan is no larger than what its parser was given.** `m+m+…` keeps 363 KB where the parser's rate gave 197. A selector costs 1.9 KB, and any other token under 64 bytes. A test now compares the estimate with the heap for 22 shapes.
- **What failed: one pool for waiters' connections and plans.** The connections filled it, and each then waited for its plan. 800 viewers got 71 answers in 40 s, where one after the other would get 200. With a pool for each, they got 1,047.
- The two pools together may take half of the ledger. Before, connections could take all that the batch's one computation needed.
- A small query's buffers may lie in the memory that is kept for small queries. If they cannot move elsewhere, its reader has 10 s.

## The guard

Package `shed` compares the runtime's count with the collector's limit, after each collection and as requests arrive. It has no timer, since thousands of idle servers may share a machine. Its comment has the steps.

To try it alone, we built a server with the reservations above left out:

| Load | Cap | Before | The guard alone | Both |
|---|---|---|---|---|
| 1,200 stalled readers of 1 MB, and three exports | 2,048 MiB | Killed | 1,673 MiB | 1,518 MiB |
| 800 viewers of 200 selectors | 256 MiB | Killed | 216 MiB | 136 MiB |
| 8,000 such viewers | 2,048 MiB | Killed | 1,458 MiB | 1,031 MiB |

Under the loads of `internal/dev/e2e/memory`, on servers of 64 MiB, it shed nothing. Those tests now fail if it does.

- **Not taken: charging the unaccounted bytes to the ledger.** The live heap is known only after a collection. So the end of each large query would have looked like a leak, and forced one.
- New reads wait for a second before they are refused, so a false alarm costs only a collection.
- The guard cannot know who holds memory that nobody reserved. It goes by stalled clients and known sizes, and doubles the number that it ends.
- It cannot free what no request owns. Such a server refuses reads, and in the end writes, and logs that each second.
- Storage nodes have no guard. Most of their heap is the store's.

## What it costs small queries

`scripts/bench-small-queries` on 16 shards with 32 clients, the old and the new commit in turn. The root's CPU for a query was 1.1, 1.0 and 1.1 ms before, and 1.1, 1.0 and 1.2 ms after. The rates were 203, 411 and 315 a second before, and 271, 377 and 111 after. They followed the machine's load, and show nothing. We did not run 800 shards.

## The test

`TestAStalledCrowdHoldsOnlyWhatIsReserved` reads the routes from the server's own log, and compares the heap with the ledger. Its first version passed without the fix for plans: admitted queries reserve far more than they touch, and that hid the waiters. It now uses 100 twins. Even so, a leak that is smaller than the unused part of the reservations beside it stays unseen, so the estimate for plans has its own test.
