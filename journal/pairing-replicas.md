# Which two replicas a leaf may read together

Any two of a shard's three replicas hold every saved write between them. Once a shard can change its voters or begin a new history, a node may answer for a shard that has gone on without it, and not know. Read beside a sound replica that lags, it hides saved writes.
The first case was [a replaced process](bugs/a-replaced-process-answered-reads.md) at an address that a query server still had. The leaf caught that by the terms in which replicas had last recovered, but only beside a peer that had seen the successor recover.

| Option | |
|---|---|
| Ask the map which nodes are current | Reads would depend on the placers, and a query server's copy may be old. |
| Leases, so that a stale replica knows | They need bounds on clocks, and stop reads when the leader is away. |
| **Each of the two streams must acknowledge the other** | Chosen. Every change takes two of the three voters, so of any two, one knows. |

A stream's opening record names its shard, its history, its voters and their incarnations (`internal/query/quorum/pairing.go`). A replica that knows what the leaf expects still sends no record, so a small query costs what it did. The check runs once for each pair of streams, where the old one ran for each record.

- The record does not name its sender. The link's handshake has, and replicas that agree would otherwise need different tokens.
- It does name the shard. Two nodes that were given to another shard acknowledge each other.
- The third replica, which outvotes odd samples, must pass with both.

**After a rejection.** The old rule dropped a replica from the query for good, the second time that it seemed replaced. That is wrong for voters, which leave and return within seconds: a night's export would lose a spare to a passing fault. And a standing is as old as its stream, so the first rejection may only mean that a voter has returned since.
The leaf now opens both again, then shuns the one that seems stale for 100 ms and ever longer, and fails after `shard_wait`. Histories have no order, so it takes the node that was in two different pairs that failed.

**Checked** in the tree's simulation, with five kinds of stale replica beside one that lags, at the start of a read and as a spare in its middle, and with a mutant for each condition. Two in three random schedules now vote out a replica while it is down, and change its incarnation when it restarts.
