Replaced by [A bound on the bytes in flight](a-bound-on-the-bytes-in-flight.md) for tasks, whose windows are large from the start.

# Windows that follow the reader

## The problem

An earlier experiment showed that 16 KiB frames nearly double the export's CPU (48 against 26 ns a sample), so a fast reader needs
large windows. But 1,000 slow readers with 40 inputs each must fit one 2 GiB root, which leaves about 20 KiB an input.

## The size of a window

A window holds what its reader consumed within the last horizon, as a decaying sum. That one rule gives slow start (it doubles each round
trip), keeps small results at the floor, and shrinks for a reader that slows down. A factor of 2 on it would ramp faster, but it compounds over
three tiers: a slow client's first 4 MB of socket buffer would prefetch about 100 MB.

Measured on 8 cores with 200 shards, 4 million series. Rows in one group ran on one machine, one run each; machines differ by up to 30%.

| Horizon | Largest frame | ns a sample, query tiers and client | Leaf, mid peak MiB | Switches |
|---|---|---|---|---|
| 1 s | 1 MiB | 10.3 | 48, 180 | 1,231 |
| 0.4 s | 256 KiB | 10.2 | 17, 59 | 410 |
| | | | | |
| 0.4 s | 256 KiB | 10.4 | 17, 57 | 480 |
| 0.2 s | 256 KiB | 12.3 | 13, 45 | 276 |
| 0.4 s | 1 MiB | 9.4 | 28, 115 | 975 |

Chosen: 0.5 s and 256 KiB. Frames of 1 MiB save up to a tenth of the tiers' CPU, but each size class fills a pool of its own as windows
grow and shrink, which doubled the memory, and they doubled the false switches. Small queries are the same in all rows, since they never leave the floor.
With [credit in bursts](quiet-sockets-and-bursts.md), frames later shrank to 128 KiB.

## The floor

A floor that covers the largest record would be 94 KiB an input, and 1,000 readers would need 3.8 GB. So the floor is 16 KiB, and a sender
with a larger record says so. The receiver then raises that one floor, or ends the query with `memory_budget`. The price is that a query
with huge labels can be refused in mid-stream on a full server, which the client retries.

Credit is counted in buffer sizes (powers of two), not in bytes sent, because that is what a frame occupies.

Idle buffers first went into a `sync.Pool`. It keeps one of each size for each processor, out of the others' reach, so on 32 cores a root's peak crept from 68 MiB
to 100 when the export was ten times as long. One shared stack of weak pointers for each size gave 49 and 51, and the collector can still take them back.

## Sharing

Dividing the pool by the number of queries would give a fast export a fifty-first beside fifty slow ones that want nothing. Instead a query
may hold twice what is still free, the dynamic threshold of shared-memory switches. It needs no count of who is hungry.

Granted credit cannot be taken back, but a stream can always be dropped. A source that holds over 16 s of its reader's present rate is closed and
reopened at its cursor. The same code parks a stalled client at the root, and closes a storage node's scan.
