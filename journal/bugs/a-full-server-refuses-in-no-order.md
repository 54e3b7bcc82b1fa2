# A server that is full of slow readers refuses newcomers in no order

**Class:** promise. **State:** fixed.

**Found by** the model that built [the queues](../overload-in-order-of-arrival.md).

**How it shows.** A leaf has room for one export, and refuses a second client. The first export ends, a third client arrives before the second has retried, and takes the room. That can go on without end.
The same happens on a root that has no connection left to wait on. At 10,000 clients, small queries too were refused there.
A model that tested later fixes independently found that far fewer are enough. On a root of 64 MiB that 50 slow readers had filled, three senders each took 3 s over bodies of 217 KB, and 210 of 228 small queries got 429.

**Cause.** Only the root queues a query, and only for its own memory. A lower tier never queues, so that no tier waits while another holds memory for it. A request without a connection has no ticket.
Small queries may take a sixteenth of the slots beyond the readers' share (`smallReadShare` in `internal/httpapi/gate/admit.go`), but writers in their slots count against that too.

**Fix.** [Small queries pass](slow-readers-on-the-leaves-shut-out-small-queries.md) full leaves and mids, and have slots that writers cannot take. A large query's request carries the time at which its client first arrived. A leaf or mid keeps memory for the earliest that it has refused, for 3 s.
At first each root kept a list of such places, which other roots did not know of.

Connections are finite, so a request that finds none still has no place. The manual states that limit.

**Test.** `TestAClientThatALeafRefusedKeepsItsPlace` and `TestAClientThatALeafRefusedKeepsItsPlaceBeforeThoseOfOtherRoots` in `internal/dev/treesim`.
