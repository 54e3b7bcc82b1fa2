# Own frames on shared links

## The problem

Every edge needs flow control that follows a memory ledger, and 2,841 processes need few connections and no idle wake-ups.

## Options

From an earlier experiment, relaying 64 KiB messages:

| | GB/s | Relay CPU-s/GB, plain and TLS | Held by an unread stream |
|---|---|---|---|
| gRPC, default windows | 1.98 | 0.67, not measured | 5,001 KiB |
| gRPC, static windows | 2.09 | 0.70, 1.53 | the window: 64 KiB or more, one size for the whole connection |
| own frames | 2.28 | 0.54, 0.92 | what was granted |

Speed did not decide it; control of memory did. A 16 KiB floor that grows to megabytes would need our own credit on top of gRPC's.

## Choices within it

- **One port.** A link is an HTTP upgrade, so TLS, authentication and the topology know one address for each node.
- **Calls on a link of their own**, so that a write never queues behind an export's frames.
- **Several connections for one link.** Between two real machines, one connection carried 155 MB/s and four 310. Spreading streams over
  connections would not help an edge with one stream, so frames are numbered and go out on whichever connection is free. They are put back in order
  inside the window, which was reserved anyway. The same numbering lets small frames and the end message overtake bulk data.
- **Leases only while busy.** An idle link has no timer, and no TCP keep-alive.

## What failed

The handshake was read through a small buffer, on the belief that each side waits for the other before it says more. That is false for a connection
that joins a busy link, where frames follow at once. The start of the first frame was lost, the link broke, and the tree routed around a healthy
node. Every trailer was still right, so no test of answers saw it; a warning in a log did.
