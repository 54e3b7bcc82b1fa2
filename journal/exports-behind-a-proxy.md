# Heartbeats that pass a proxy, and a cancellation that sticks

## Heartbeats

The first release sent `102 Processing` until an export's status was known. It had never run behind a proxy. Behind nginx, any wait before the first
frame broke the client, in one of two ways. With HTTP/1.1 towards the root, nginx took the 102 for the answer, and buffered what followed. With HTTP/1.0 the root may not send a 102 at all,
so the client took it for frozen. HAProxy passed them.

| Option | Verdict |
|---|---|
| Tell operators to change nginx | HTTP/1.1 without buffering did pass our test with nginx 1.22, but the defaults should work. |
| Leave heartbeats out when a proxy is detected | nginx adds no header by default, and a frozen root would again go unnoticed. |
| Send 200 at once | [Rejected earlier](stripes-and-heartbeats.md): logs would see every refusal as a success. |
| **Hold the status for 100 ms, then send 200 and heartbeats in the body** | A quick refusal keeps its status. A slow one is an End frame, which the client had to read anyway. The root's own log and metrics have the true outcome. |

A survey is JSON, so its heartbeat is a space. `X-Accel-Buffering: no` keeps nginx from holding heartbeats back. The 102 stays for programs that ask for it as documented.

## A cut over HTTP/1.0

HTTP/1.0 ends a body by closing, so `curl` behind nginx 1.22 exited with 0 when the root was killed. We expected that only a warning in the manual could help.
But `SO_LINGER` of 0, set when such a request arrives and cleared when its handler returns, makes the kernel reset the connection even after SIGKILL. nginx takes the
reset for an error, and cuts its client. A reset can discard the last bytes, so a client with heartbeats in the body gets its error and then an orderly end.

The client had a related flaw: it took an orderly end between two frames for one of its extra connections being closed, and waited 10 s for the rest. It now counts its connections.

## Cancelling a stalled export

A root must free a cancelled query within a second, so it cannot wait to hand the error to a client that isn't reading. That client later found a cut connection, asked for the rest, and completed.

| Option | Verdict |
|---|---|
| Keep the socket until the client reads | It holds a slot and kernel memory for as long as the client likes. |
| The client asks its old root what happened | Behind a load balancer it may reach another, and a dead root would delay every failover. |
| **Every query server remembers the last 1,024 cancelled ids, and a request names the query that it continues** | A cancellation already travels to all of them. It costs no round trip. |

The id is not known when heartbeats send the headers, so it comes in a frame. A root that restarts [asks other nodes for the ids](bugs/a-cancelled-export-went-on.md).
