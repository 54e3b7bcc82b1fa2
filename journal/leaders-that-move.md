# Leaders that move

A write request waits for the slowest of its shards. When one machine of six got a 20 Mbit/s link or a disk of 100 operations a second, every sender fell behind for as long as that lasted: the p99 wait went from 0.07 s to between 14 and 18.
The machine kept its leads, since it answered every ping, and the ping's timeout grew with the leader's own delays. A machine that returned never led again: it had no leader, and another had 181.

## What counts as slow

| Option | |
|---|---|
| A fixed time | Every overload would hold thousands of elections. That has happened: see [No heartbeats](a-log-for-thousands-of-replicas.md#no-heartbeats). |
| Query servers compare shards | They see a slow shard, but not which replica is at fault, or whether another would be better. A shard may just have more data. |
| Try another leader, as exports try a spare | A trial costs every writer a pause, and a cold cache. |
| **Replicas compare themselves** | All three sync and apply the same entries, so they are each other's yardsticks, at no extra work. |

The leader adds up the time that it loses against its best follower. One stall is never enough: followers sync after the leader, so on a shared disk the leader always meets a stall first.
A delay must also be twice the follower's own recent worst, since healthy stores pause at different moments.

The leader cannot judge two things. It can do nothing while it waits for its disk, and from its side a slow link of its own looks like two slow followers. So when writes are overdue, followers ping it and each other, and try their own disks.
They then hold an election. Asking the leader to hand over would have had to cross the slow link, behind a round.

If all are slow, a replica that has just lost the lead does not get it back, for a time that doubles. So the lead moves at most twice in that time.

## The even spread

"Replica = shard mod 3" fails, since replicas are dealt to machines in turn: of nine machines only three would lead. Each node now works out the same greedy choice from the topology's hosts, which is within one leader of a machine's share.
At first one leader in eight moved within 30 s of a new cluster's start. The preferred replica now gets a second's head start in its first election.

## Figures

Six network namespaces and a seventh for the root, on one machine of 32 cores that other work loaded to between 20 and 150. 24 shards, senders at a fixed 700,000 samples a second, and each wait counted from when its request was due.
One of the six had each fault for 25 s. The link was `tc tbf` at 20 Mbit/s each way. No export ran, and an export afterwards had every sample.

| Fault | Worst wait | Worst from 15 s on | Leaders 45 s after its end |
|---|---|---|---|
| Slow link, 50 ms of queue, last release | 18.0 s | 13.1 s | 6, 3, 3, 4, 3, 5, as before |
| The same, first version | 2.9 s | 0.09 s | 4 each |
| **The same, now** (two runs) | 1.8 and 1.3 s | 0.32 s | 4 each |
| **400 ms of queue** (two runs) | 1.1 s | 0.26 and 0.06 s | 4 each |
| Cut off; frozen; killed (first version) | 0.72; 0.75; 0.15 s | 0.57; 0.17; 0.44 s | 4 each |

The other work alone caused waits of up to 1.1 s, so the second column is mostly noise. Slow disks ran only in the simulation, with syncs of 90 ms and of 1.2 s.

## Wrong guesses

- **"A slow link makes every ping slow."** With a short queue it drops packets, and some pings pass at once. Each cleared the count, and a ping that timed out was forgiven as soon as an entry came through. That was the 2.9 s.
- **"Pings measure the network."** With 75 processes on 4 cores, a busy leader waited longer for a processor than its followers did, and one follower of 48 campaigned. A ping is now also held against the lateness of the follower's own timers.
  With 290 processes on 4 cores and a p99 wait of 1.4 s, no follower then campaigned, and no leader gave up for slowness, in 41 s.
- **"A follower catches up once its link allows."** A call of 2 MiB that always times out never arrives. The leader now halves it. The first version grew it back after every greeting, and so made no progress either.
