# A server that is full of slow readers refuses newcomers in no order

**Class:** promise. **State:** open.

**Found by** the model that built [the queues](../overload-in-order-of-arrival.md).

**How it shows.** A leaf has room for one export, and refuses a second client. The first export ends, a third client arrives before the second has retried, and takes the room. That can go on without end.
The same happens on a root that has no connection left to wait on. At 10,000 clients, small queries too were refused there.

**Cause.** Only the root queues a query, and only for its own memory. A lower tier never queues, so that no tier waits while another holds memory for it. A request without a connection has no ticket.

**Fix.** None, for want of time. [Small queries now pass](slow-readers-on-the-leaves-shut-out-small-queries.md) full leaves and mids. For the rest, the root would have to hold later large queries back while an earlier one is away,
but only those that need the same leaves, and other roots would not know of it. Or tickets would have to travel down the tree.

**Test.** `TestAClientThatALeafRefusedKeepsItsPlace` in `internal/dev/treesim`, which is expected to fail.
