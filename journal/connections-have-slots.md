# Connections have slots

The cap counts what the kernel holds for a socket. A stalled reader of an uncapped socket made the kernel take over 3 MiB, and a request that is about to be refused
has already cost two goroutines, a head of up to 128 KiB, and 128 KiB of unread body. Yet each of 10,000 clients must get an answer, even from a 64 MiB server.

| Option | Why not, or why |
|---|---|
| Close connections past a limit | A reset is no answer, and loses a link or a probe as readily as a client. |
| Stop accepting at a limit | Exports last for hours, so everybody behind them hangs. |
| Put every connection on the ledger | A refusal needs memory just when there is none, and an idle node would show reserved bytes. |
| **Slots, of which long requests may keep only a part** | The other slots turn over in microseconds. The backlog, which is not charged to the process, is the queue. |

Past their part, requests pay from the ledger, so the slots never refuse what the ledger could hold. `go test ./internal/dev/e2e/operations -run Crowd -full-crowd -v`
sends 10,000 clients at once: 80% readers that stall, 10% more with 100 KiB of headers, and 10% writers. Nobody was reset or left waiting. One run, on a loaded machine:

| Root | Readers served | Writes saved | All answered after | Peak by the cgroup |
|---|---|---|---|---|
| 64 MiB | 58 | 20 | 5.3 s | 40 MiB |
| 2 GiB | 2,524 | 462 | 2.7 s | 1,398 MiB |

The first version priced a socket at 128 KiB and kept Go's limit fixed. The cgroup showed about 160 KiB each, 419 MiB in all, so a heap that grew to its limit would have passed
the cap. The limit now falls as connections draw on the ledger.

## Kernel buffers

`SO_SNDBUF` also limits the bytes in flight, and so the rate on a long path. `TCP_NOTSENT_LOWAT` limits only those that wait. MB/s on one connection, three or four runs each
(one for uploads); the 20 ms path was a relay between two TUN devices, with BBR:

| | Loopback | Download at 20 ms | Upload at 20 ms |
|---|---|---|---|
| No caps | 3,660 to 4,350 | 110 to 152 | 48 to 55 |
| Fixed caps | 3,170 to 3,590 | 88 to 123 | 3.6 |
| **Caps that lift** | 2,830 to 4,780 | 136 to 148 | 52 |

So a few readers that have shown themselves fast get a queue of 1 MiB, and a large write keeps the kernel's own tuning if the ledger can spare its whole body.
The fixed caps are in "Add credentials, and a gate that bounds client connections".

## Silent clients

While anyone waits for a slot, a connection that owes a request has 5 s, counted from when it connected and not from when it was accepted. A probe behind 3,000 silent connections
waited 4.7 s on a 64 MiB server, and 13 s behind 10,000, which overflow the backlog. It also waited 13 s, until they left, behind 1,000 unfinished 100 KiB heads, which such a server reads one at a time.
Existing links are not affected. A shorter patience would drop honest clients on a loaded machine.
