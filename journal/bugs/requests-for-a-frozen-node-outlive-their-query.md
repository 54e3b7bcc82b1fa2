# Requests for a frozen or slow node outlived their query, and the OS killed servers

**Class:** crash. **State:** fixed.

**Found by** a model that tested the query tree independently.

**How it showed.** A root, 2 leaves and 2 shards had 64 MiB each. With two replicas of a shard frozen, 24 clients exported 1,000 listed meters (70 KB of selectors)
again and again, with `allow_partial` and `shard_wait=1s`. The OS killed one leaf after 5 s, and its spare 5 s later. With one leaf behind a link of 1 MB/s,
16 clients with a timeout of 1 s had the root killed after 10 s.

**Cause.** A link's queue has no limit, since each payload is paid for by its sender. But a closed stream left its request there, and only queued a cancellation behind it.
The query gave its memory back, and the next one took that. There was a second holder: the timers and the goroutine that wait for the child to acknowledge a cancellation
referred to the whole run, with its decoded selectors, until the link broke 8 s later. A slow link never breaks.

**Fix.** Closing a stream takes its request out of the queue, and then needs no cancellation. A payload that a connection has begun to write cannot be taken back, so the ledger is charged for it
until the write ends. That goes for calls too. What waits for an acknowledgement keeps only the node, the stream's stub and its shards.
The charge may pass the ledger's limits, by one batch for each connection. The other choice was to break the link when the charge does not fit, but for calls that is the sign of a peer's death, and would move leaders under overload.

The root also kept choosing the slow leaf. A node that answers, but has not let go of a cancelled stream after a second, is [now a suspect](a-hung-disk-stops-reads.md).
Both cases now run to their end with no death.

**Test.** `TestTheRequestsOfClosedStreamsDoNotPileUpForAFrozenNode` and `TestACallThatIsHalfWrittenStaysReserved` in `internal/link/transport`, and `TestACancelledQueryIsGarbageAlthoughItsChildIsFrozen` in `internal/dev/treesim`. Each has a mutant.
