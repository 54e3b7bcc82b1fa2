Replaced by [Mechanisms that earn their place](mechanisms-that-earn-their-place.md#small-queries-pass-once) in how small queries get ahead. Large ones still start in turn.

# Pacing the starts of queries

## The problem

Opening a query wakes every node of the tree: about 0.7 CPU-seconds on the full one. When 200 exports arrive together on a machine that runs it all, nothing else gets a core for 4 s.
On half the tree, a write that came then waited 2.2 to 2.9 s, and a ten-series query 3.5 s. The benchmark had hidden most of this, since its probes began once the crowd was reading. It now probes during the arrival too.

## Options

| Option | Verdict |
|---|---|
| Queue only bulk queries | A query's size is not known until it runs. |
| A fixed number of starts at a time | A small query would stand behind the whole crowd, and a real fleet, where starts cost each machine little, would be slowed for nothing. |
| **Turns, sized by the storage nodes on the fullest machine** | Chosen. |

Enough turns to keep that machine busy are always in use, and a burst may take four times as many. A query that proves small passes its turn on. One that proves large does so only if the machine would otherwise idle.
With one storage node a machine that is 8,192 turns, so a real fleet never waits. A turn lasts 1 s at most, or a query that waits for a dead shard would hold up the rest.

## Result

Half the tree, with 200 clients arriving at once:

| | Before | After |
|---|---|---|
| A write | 2.2 to 2.9 s | 56 to 61 ms |
| A ten-series query | 3.5 s | 0.7 to 1.1 s |
| The last client starts after | 3.6 s | 5.2 to 5.9 s |

The price is the last row. For an export that takes hours at 1 MB/s, two seconds are nothing.

Those runs had one turn in use at a time, which we took to be enough for 1,200 nodes. On the full tree it was not: a start is a chain of round trips, so half the cores idled, the last of 200 clients
began after 9 to 13 s, and it averaged 0.73 to 0.93 MB/s. With three turns it began after 5.3 s and got its full rate, and a write during the arrival took 0.16 s at worst.

What is left is the steady state of 200 `native` readers: a small query's 99th percentile is 2.4 to 2.7 times its idle one, with 13 of 32 cores busy. Our guess, not confirmed, is that it meets bursts of the crowd's
240,000 streams, since it must wake every node.
