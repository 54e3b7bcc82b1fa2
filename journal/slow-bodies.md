# Slow bodies

## The problem

A root of 64 MiB has 41 connection slots. When 200 writers each sent their body a byte at a time, `/-/ready` and everything else waited 30 s. The admitted writers filled the slots and
the ledger until their bodies timed out. The refused ones then held the spare slots for 5 s each, because a server must read a body to its end or the client sees a reset in place of the 503.

## Options

| Option | Why not |
|---|---|
| A shorter time limit for bodies | It fails a large write on a slow link while the server is idle, and probes still wait for the limit. |
| Close a refused connection at once | An honest writer with a large body would never see its 503 or 401. |
| A separate port for probes | Probes would pass while no query or write is served, and it is one more thing to configure. |

## The choice

While the server is crowded, a body must come at 64 KiB/s, and may fall 1 s behind that. Time in the server's own queues does not count. Time in the kernel's backlog does, [if the client could have sent](bugs/senders-were-blamed-for-the-servers-delay.md),
so slow clients that have waited there are dropped after 50 ms each. The rule sits in the connection, below TLS, so it covers writes, forms, refusals and unknown routes alike.
Writers' connections may also take only half of their class of memory, so that clients which come straight back cannot lock small queries out.

With 200 such clients on each of four routes, the probe was answered after 1.0 to 1.3 s, and a query and a write within 25 ms of it (one run of `TestDrippingBodiesHoldUpNobody`, on a busy 32-core machine).
The probe still waits for that first second. Clients that drip their headers, not their bodies, have 5 s.
