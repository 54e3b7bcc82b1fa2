# Leading around a cut link

## The problem

A leader fenced any peer that it could not reach. With the link between sites 1 and 2 cut, the shards that were led in site 1 fenced their replicas in site 2, and the other way round. Neither site then reached two voters of every shard. Queries took seconds, writes stalled every 30 s, and the status suggested `sluice override` for shards that worked.
Shards that were led in site 3 had none of that. So the cure is to move the lead there.

## How the leader finds out

| Option | Verdict |
|---|---|
| Every message says whom its sender has lately reached | Followers greet each other only every 10 s, so the word is stale. An age also looks younger by the delay of its message, so a peer that has just died would pass for reached. |
| Heartbeats between followers | Thousands of idle replicas share a machine, and an idle shard is meant to be silent. |
| **A call that makes the third replica greet the peer now** | Chosen. The answer is known to be later than the question, no format changes, and release 94bc2de8 refuses the call at once, after which the leader fences as before. |

The probe is a greeting, which passes through the peer's loop, and not an echo. A peer whose disk hangs answers echoes, and the lead would go back and forth for it.

A probe that began only when the fence was due would delay every real death's fence by its timeout. So the first leaves when a call is 1 s late, and times out after 1.5 s. A silent peer is fenced after two calls, 4 s, as before.

One successful probe is no proof of a cut. When a site returns, the third replica may reach it a moment before the leader does. So a whole call of the leader's must begin and fail while every probe succeeds.

## Keeping the lead still

The preferred replica would take the lead back after 8 to 16 s, and lose it again. The new leader therefore probes the followers' link while it owes the lead, and waits for a minute without a failure. It also remembers the probes that it answered as a follower, or a cut that ended with the hand-over would go unseen.

Two replicas that each reach a slow peer now and then could pass the lead to and fro. The bench already doubles for that. While the third replica is benched, the leader neither hands over nor fences.

## What else it took

| Found | Change |
|---|---|
| By reading: a fence had let the leader restart during a cut. Without one, a replica that restarts needs both peers, and would stay out until the link is back. | The leader fences a recovering voter whose own probe fails, once, and adds it again. It then [recovers from one peer](a-new-voter-recovers-from-one-peer.md). |
| A server wrote through a follower for 30 s, and then dropped that route and searched again. That was the stall. | It probes the leader beside its writes, and keeps the route until the leader answers. |
| A server could choose the follower in its own site as its relay, which is behind the same cut. That call hung until the link broke, after 8 s. | A follower that misses its leader names none to a server, and gives up what it relays. |
| On real processes, with only site 1's calls to site 2 lost, that still happened: a pause of 12.5 s, and a failed write. The follower heard its leader all the time, so it never missed it. Our simulated one-way cuts had all gone out from the leader. | A follower relays only while its own pings get an answer or a receipt. |
| The status believed a server of the tree that missed a node. | It asks a root in each rack about the nodes that are missing. That adds up to 1.5 s while some node is silent. |

## Measurements

Three network namespaces on one machine, with round trips of 10, 30 and 40 ms between sites 1–2, 1–3 and 2–3, 12 shards and TLS. In each site a client wrote to all shards, and queried, for 50 s, and then read every saved sample back. None was missing. The fault began after 5 s.
Each row ran once, on four cores of a host with a load of 70 to 320 on 32 cores, so the counts are better evidence than the times.

| Fault | Release | Shards with a fence | Pauses of writes over 0.5 s | Queries at site 2, 99th percentile | Status suggests an override |
|---|---|---|---|---|---|
| Link 1–2 cut | 94bc2de8 | 8 of 12 | 1.0 s, and 0.8 s again after 31 s | 3.5 s | yes |
| | Now | none | 1.0 s at site 1, 1.2 s at site 2 | 0.35 s | no |
| Link 1–3 cut, with `--sites` | Now | none | 1.0 s | 0.15 s | no |
| Link 1–2 cut for 7 s of every 14 | Now | none | 1.1 s, once | 0.48 s | no |
| Site 1's calls to site 2 are lost | Before the last change above | none | 12.5 s | 0.19 s | no |
| | Now, with `--sites` | none | 1.0 s; later many of 0.6 s at all three sites, at a load of 310 | 0.40 s | no |
| 1% loss on link 1–2, with `--sites` | Now | none | none | 0.20 s | no |
| 30% loss on link 1–2 | Before the last change above | none | many, of up to 4.4 s | 0.64 s | no |
| Site 2 cut off | Before the last change above | all, rightly | 1.1 s at the other sites | failed | no |
| Link 1–2 cut, and site 2 runs 94bc2de8 | Mixed | the 4 that site 2 leads | 1.1 s | 0.53 s | only the old root |
| Link 1–3 cut, and site 2 runs 94bc2de8 | Mixed | as with 94bc2de8 | 1.0 s | 1.1 s | yes |

The first cut and the flapping link ran before the last change too. After each cut, the last lead went back 59 to 62 s after the link had.

## What is left

- A link that loses many packets but still answers within 2 s moves nothing, and writes across it are slow. A server prefers a leader that answers to a relay that would be quicker.
- An idle shard notices a cut only at its next greeting, after up to 11 s.
- While a link is cut, the third replica is the only possible leader. If it fails too, the shard stops, as a pair without one member did.
- A root that reaches too few placers says that the map has no quorum, though another root may reach one. It suggests no override while those placers are known to run.
