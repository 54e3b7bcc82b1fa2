# What "ready" means

The manual takes `/-/ready` as leave to stop or empty the next replica. But it only meant "has once caught up with its own log".

With one flipped bit on B that the scrub had not met, A's new disk was refilled from B, and A said ready while it mended. Emptying C then destroyed the last good copy.
Asking where else a replica said more than it knew gave four more cases, each shown on a simulated shard:

| The replica | Said ready with |
|---|---|
| had been refilled while writes went on | 37 of 132 saved entries |
| had a full disk, and took no samples | none of the later writes |
| was cut off from both peers | the same |
| had fallen behind all logs, and its refill failed | the same |

| Option | Verdict |
|---|---|
| Refuse a damaged snapshot, also for an empty disk | If both peers have damage, in different places, the replica could never be filled. Nor does it help the other four. |
| Stay unready only until the damage that was copied is mended | A restart must remember which damage that was. A replica's own damage makes the next disk just as dangerous to empty. |
| A second endpoint, "safe to replace a peer" | Every procedure and script that exists would go on using the wrong one. |
| **Ready means that it holds every saved write, as far as it can know** | Chosen. |

So a replica is not ready while it knows of damage, is fenced, reaches neither peer, or has lacked for 10 s an entry that a peer has saved. The 10 s are those between two greetings. Without them, a busy follower would never be ready.

Scans and quorums do not ask for readiness, so nothing is served less than before. The price is that damage which no replica can mend holds up a rolling restart until an operator has dealt with it.
Replicas whose samples *differ* stay ready: all three report that, and none knows that it is the wrong one.

The simulation had missed this, because it emptied a second disk only after two passes of the scrub, which no manual asks for. Its move `replaceDisksInTurn` now does what the manual says.

## A pause found on the way

A test of rolling restarts allows a write 200 ms, and had one seed. With 60 seeds, 8 paused for 200 to 290 ms. A starting replica ends both peers' terms. The leader campaigned at once only if it was greeted
before the third replica brought the new term, and if that brought no later one. Now a deposed leader also campaigns whenever a peer recovers and nobody else asks, and none of the 60 pauses.
A first attempt put the rule into package `raft`, where it started elections that the scripts of other rules need to be absent. Who should lead is the business of package `leadership`.
