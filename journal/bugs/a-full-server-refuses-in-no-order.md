# A server that is full of slow readers refuses newcomers in no order

**Class:** promise. **State:** open, across roots and for a root without connections.

**Found by** the model that built [the queues](../overload-in-order-of-arrival.md).

**How it shows.** A leaf has room for one export, and refuses a second client. The first export ends, a third client arrives before the second has retried, and takes the room. That can go on without end.
The same happens on a root that has no connection left to wait on. At 10,000 clients, small queries too were refused there.
A model that tested later fixes independently found that far fewer are enough. On a root of 64 MiB that 50 slow readers had filled, three senders each took 3 s over bodies of 217 KB, and 210 of 228 small queries got 429.

**Cause.** Only the root queues a query, and only for its own memory. A lower tier never queues, so that no tier waits while another holds memory for it. A request without a connection has no ticket.
Small queries may take a sixteenth of the slots beyond the readers' share (`smallReadShare` in `internal/httpapi/gate/admit.go`), but writers in their slots count against that too.

**Fix.** [Small queries pass](slow-readers-on-the-leaves-shut-out-small-queries.md) full leaves and mids. For large ones the root now keeps the queue (`internal/query/precedence.go`): a query that a leaf or mid refuses keeps its ticket,
and later ones that need that server wait until it has come back and begun, or has stayed away for 3 s. They wait for 2 s, and are then refused with a place of their own.
So a client that does not retry costs others up to 3 s, and one that does holds up later large queries for as long as it does not fit, as in the root's own queue.

Left, for want of time: other roots do not know of the place, for which tickets would have to travel down the tree. A request without a connection has no ticket. And no slots are kept from writers for small queries.

**Test.** `TestAClientThatALeafRefusedKeepsItsPlace` in `internal/dev/treesim`. `TestAClientThatALeafRefusedKeepsItsPlaceBeforeThoseOfOtherRoots` is expected to fail. No test covers the slow senders.
