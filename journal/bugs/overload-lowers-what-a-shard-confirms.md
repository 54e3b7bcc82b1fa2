# Under overload a shard confirms less than it can

**Class:** promise. **State:** fixed.

**Found by** a model that stressed a fleet with 25 million samples a second, just over what it could take.

**How it showed.** One run saved 6.9 million a second, one root almost nothing, and 600 leaders handed over. In another, comparing with saved samples was 46% of the replicas' CPU.
We had no fleet, so we looked for a small case in the shard's simulation, where each read of a segment takes 100 ms and senders repeat saved samples. Offered 300 writes a minute, the shard confirms all. Offered 1,200, it confirms 144.
At one and a half times a lone sender's rate, nothing was lost. No leader moved in these runs, nor with reads of a second, and two servers got like shares, so those two symptoms are not reproduced.

**Cause.** A server's call takes all that has gathered during its last one, and was bounded only by bytes. Under overload each call so took longer than the one before, until one passed 10 s.
Its senders got 503 and the shard applied it all the same, while the next call waited behind it and timed out too. The server with the larger calls crowded out the other: of 1,200 and 60 writes a minute, 54 and 3 were confirmed.

**Fix.** A leader's reply says how long its store took for the call, times the number of calls that it has. From that the server works out how many bytes its next call may hold, so that a round of all calls takes 2 s.
Each call thus gets an equal share of the store's time, and what does not fit waits on the server, where it costs the shard nothing. A queue that has used up its share, has kept a request for 3 s, and holds over 10 s of work refuses new requests whole, before any shard has seen them.

| Offered a minute through two servers | Confirmed within 30 s, before | After |
|---|---|---|
| 150 and 150 | all | all |
| 600 and 600 | 35 and 98 | 157 and 164 |
| 3,000 and 3,000 | not run | 146 and 145 |
| 3,000 and 60 | not run | 236 and 60 |

| Also considered | Why not |
|---|---|
| Size calls by their whole time, as the server sees it | A slow disk or link is slow for any size. Calls would shrink to one request, just when sharing a sync matters most. |
| Have the leader refuse what it cannot apply in time | Each shard would refuse other requests, and a request needs all its shards. |
| Fail the requests that have waited longest | The same, and the rest would be served just before their senders give up. |

A reply is 4 bytes longer. Leaders of earlier releases give no load, and are called as before. All figures are from the simulation: we had no fleet, so the 600 hand-overs are not explained, though [one cause](the-onset-of-an-overload-moved-a-leader.md) is fixed.

**Test.** `TestAnOverloadedShardConfirmsMostOfWhatItCan` and `TestAnOverloadStarvesNoServerThatSendsLittle` in `internal/storage/replica`.
