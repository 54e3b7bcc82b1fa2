Replaced by [Gathering writes](gathering-writes.md): the log orders them.

# Ordering racing writes

Two values for one sample that reach A and B in opposite orders split the vote. C decides it, but if C is down nobody can, and exports
fail until it returns. Writes through one server should therefore reach all replicas in one order.

| Option | Result |
|---|---|
| One queue for each replica, one call at a time | Not built: a small write would wait behind every flood, and a round trip would limit a shard. |
| A map from each series to its running write | 0.4 µs a series under one mutex, which caps a server near 2.5 million live samples a second. Commit "Save writes on two of three replicas, and recover them after any restart". |
| Each write indexes its own series, and tests that against the running writes' indexes outside the lock | Kept. A bit filter makes a test one load a series, and the same index finds a series that a request names twice. |

Only writes that share a series and overlap in time wait, and for at most 2 s. Without that bound they queued behind each other's
timeouts while a shard was silent, which the simulation's trace showed. Safety never depends on the order.

An acknowledgement lists at most 16 conflicts unless the writer asks again with memory reserved for more. Reserving for the worst case
would cost every write hundreds of bytes a sample for something that almost never happens.
