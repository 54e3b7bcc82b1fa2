Replaced by [Heartbeats that pass a proxy](exports-behind-a-proxy.md) and [Stuck frames and slow links](stuck-frames-and-slow-links.md) in the parts that say so. The rest holds.

# Filling the client's link, and noticing a frozen root

## Stripes

The trials, and what happens to a stuck stripe, are replaced by [Stuck frames and slow links](stuck-frames-and-slow-links.md).

In an earlier experiment one TCP connection between two machines carried 192 MB/s, three 420 and nine 543. With default flags, one export
must fill the link.

| Option | Verdict |
|---|---|
| Key ranges on several connections, by default | Needs a survey first, multiplies the tree's floors, and cannot write one ordered stream without spooling. It stays as `--parallel`. |
| Deal one query's frames to several connections in rotation | The slowest connection sets the pace of all. |
| **Each connection takes the next frame when it is free** | One query and one order. Numbers rise on each connection, so a fixed window of 32 frames reorders them without deadlock. |

The first version doubled the connections up to 12 for as long as the client was waiting. Through a proxy that held each connection to 10 MB/s
it averaged 97 MB/s. But on real machines whose link gave 310 MB/s to four connections and 317 to twelve, twelve overflowed it, and
retransmissions paused exports for 0.6 to 1.6 s with no fault. So now a step of four is kept only if it adds 12%, and is tried again at doubling
intervals, since the limit may have been the tree. The commit before "Keep only the stripes that raise the rate, and leave one that is stuck" has the old rule.

A lost stripe is not repaired: the response ends, and the client asks again after its last record, as for any other failure. At first only one
stripe carried the error. The client could then see a cut stripe first, and resume a query that an operator had cancelled.

## Heartbeats

`sluice` itself no longer uses the choice below; see [Heartbeats that pass a proxy](exports-behind-a-proxy.md).

The status must wait for the first frame, or a shard without a quorum could not be a 503. That can take 15 s, and a client with a spare root should
leave a frozen one in half a second.

| Option | Verdict |
|---|---|
| Send 200 at once to clients that ask | Proxies and logs would see every refusal as a success. |
| Probe `/-/ready` during a silence | Says nothing about this connection. |
| **`102 Processing` until the status, and heartbeat frames after it** | Only for clients that ask, since Python's `http.client` takes a 102 for the answer. |

The client counts ticks and not time, so its own pauses don't count. A heartbeat bears the next frame's number and counts only if the
frames before it have come, or a healthy stripe would hide a dead one. At first the client held such a heartbeat back, which deadlocked about 40% of
exports on a saturated machine: a heartbeat can fire between the numbering of a frame and its write, and so precede it on the same connection.

A stripe that is silent behind later frames ends the response even with one root, since asking again beats TCP's back-off. A root that was merely
descheduled looks the same, so the client first needs an answer from it on another connection.

Longest pause with a second root, over 20 faults each on a small tree and a busy machine (`go test ./internal/dev/e2e/exports -run RootFailover -v -root-faults 20`):

| Fault | Median | Worst |
|---|---|---|
| SIGKILL | 16 ms | 30 ms |
| SIGTERM | 39 ms | 80 ms |
| SIGSTOP | 435 ms | 461 ms |

## Gaps across responses

A shard with a gap is left out of later responses even if it is back. Letting it in would give data after a hole that the trailer cannot
describe. The other way round, a response that starts midway and gets nothing from a shard reports `null`, which the client raises to where it
had come. Requests after the first carry the cluster's id, so that a `--server` of another cluster cannot finish an export with its own data.
