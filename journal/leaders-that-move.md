# Leaders that move

A write request waits for the slowest of its shards. When one machine of six got a 20 Mbit/s link or a disk of 100 operations a second, every sender fell behind for as long as that lasted: the p99 wait went from 0.07 s to between 14 and 18 s.
The machine kept its leads, since it answered every ping, and the ping's timeout grew with the leader's own delays. A machine that returned never led again: it led no shard, while another led 181.

## What counts as slow

| Option | |
|---|---|
| A fixed time | Every overload would hold thousands of elections. That has happened: see [No heartbeats](a-log-for-thousands-of-replicas.md#no-heartbeats). |
| Query servers compare shards | They see a slow shard, but not which replica is at fault, or whether another would be better. A shard may just have more data. |
| Try another leader, as exports try a spare | A trial costs every writer a pause, and a cold cache. |
| **Replicas compare themselves** | All three sync and apply the same entries, so they are each other's yardsticks, at no extra work. |

The leader adds up the time that it loses against its best follower. One stall is never enough: followers sync after the leader, so on a shared disk the leader always meets a stall first.
To count, the leader's delay must also be twice the follower's own recent worst, since healthy stores pause at different moments.

The leader cannot judge two things. It can do nothing while it waits for its disk, and from its side a slow link of its own looks like two slow followers. So when writes are overdue, followers ping it and each other, and try their own disks.
They then hold an election. Asking the leader to hand over would have had to cross the slow link, behind a round.

If all are slow, a replica that has just lost the lead does not get it back, for a time that doubles. So among three slow replicas the lead moves at most twice in that time.

## The even spread

"Replica = shard mod 3" fails, since replicas are dealt to machines in turn: of nine machines only three would lead. Each node now works out the same greedy choice from the topology's hosts, which is within one leader of a machine's share.
At first one leader in eight moved within 30 s of a new cluster's start. The preferred replica now gets a second's head start in its first election.

## Figures

Six network namespaces and a seventh for the root, on one machine of 32 cores that other work loaded to between 20 and 150. 24 shards, senders at a fixed 700,000 samples a second, and each wait counted from when its request was due.
One of the six had each fault for 25 s. The link was `tc tbf` at 20 Mbit/s each way. No export ran, and an export afterwards had every sample.

| Fault | Worst wait | Worst from 15 s on | Leaders 45 s after its end |
|---|---|---|---|
| Slow link, 50 ms of queue, second release | 18.0 s | 13.1 s | 6, 3, 3, 4, 3, 5, as before |
| The same, first version | 2.9 s | 0.09 s | 4 each |
| **The same, now** (two runs) | 2.4 and 1.3 s | 0.13 and 0.09 s | 4 each |
| **400 ms of queue, now** | 1.3 s | 0.12 s | 4 each |
| Cut off; frozen; killed (first version) | 0.72; 0.75; 0.15 s | 0.57; 0.17; 0.44 s | 4 each |

The other work alone caused waits of up to 1.1 s, so the worst waits from 15 s on are mostly noise. Slow disks ran in the simulation, with syncs of 90 ms and of 1.2 s.

The full tree on six virtual machines of 8 cores, with TLS and five roots, took 2.5 million samples a second with waits of 0.55 s. One run each:

| | Worst wait |
|---|---|
| No export, a machine cut off for 15 s | 1.4 s, and 3.6 s when it returned |
| No export, 20 Mbit/s for 20 s | 2.6 s |
| No limit on the rate, and no fault: 8.4 million a second for 15 s | 2.1 s, and no leader moved |
| Five exports, no fault, 3 minutes | 4.0 s. Five of 800 leaders had to be moved back. |
| Five exports, a machine cut off | 1.8 s at three roots, **10 s** at the other two |

In the last row all 133 shards had a new leader within a second. One of the two roots was on a machine that had no processor to spare, and its backlog grew to 22 s.
The other's stall ended when its silent links were closed. Four cuts beside an export in network namespaces, and 1,500 simulated ones, did not show it.
Reading found [two causes](a-relay-to-a-dead-leader.md#two-more-ways-to-wait-for-a-dead-link) that fit. The first was already removed in that run, and the second after it.
With the exports, a slow disk and a slow link also moved all 133 leaders, but those runs began with a backlog, so they give no figure.

## Wrong guesses

- **"A slow link makes every ping slow."** With a short queue it drops packets, and some pings pass at once. Each cleared the count, and a ping that timed out was forgiven as soon as an entry came through. That was the 2.9 s.
- **"Pings measure the network."** With 75 processes on 4 cores, a busy leader waited longer for a processor than its followers did, and one follower of 48 campaigned. A slow ping now counts only if the follower's own timers were not late as well.
  That rule passed with 290 processes on 4 cores, and failed on six machines: in an overload hundreds of leaders moved each minute, and the cluster took 2.7 million samples a second where the second release took 3.9.
  A follower's timers are on time because it is idle. The leader's own waits for its disk and store, which it reports anyway, now excuse a ping too. Much of that overload was the scrub's comparison, which was slowed down at the same time.
- **"Then the padding of pings is only load."** Without it, pings through a link that drops packets took 20 to 70 ms, and writes waited up to 17 s. With it on every ping, a healthy cluster sent 46 MB of pings a second. A ping is now padded only after one that took 10 ms.
- **"A follower catches up once its link allows."** A call of 2 MiB that always times out never arrives. The leader now halves it. The first version grew it back after every greeting, and so made no progress either.
