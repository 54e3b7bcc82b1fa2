# Spares and learners

**Problem.** On 2,400 machines some are always dead: at an assumed 4% a year, 96 die for good. Each took a human seven steps, or eleven and a restart of every other node if its address changed.
Until then its shards had no replica to spare. [Healing](../docs/healing.md) says what happens now.

## Choices

| Question | Choice | Why not the others |
|---|---|---|
| What moves | A whole process's replica, to a spare process. | Many small shards in a process would copy faster, but need a shared ledger, and multiply an export's streams and a write's calls. By calculation, even five-minute copies would save only 7 minutes of outage a year. |
| Who decides | The first placer only names a *learner*. The shard's leader changes the roster once that has caught up, and the map follows the shard's report. | A scheduler that moved seats itself could lose a write by a wrong or stale decision. This one can only waste a copy. |
| When a disk is emptied | On the word of the three voters, each ready, that they do without it. | The map's word would not do, since it can go back to a copy. And a learner copies its source's damage, so the retired disk may be the only sound one. |
| How a node changes its shard | It closes everything, port included, and runs again in the same process. | Swapping the replica under live handlers leaves links, streams and metrics of the old shard. A restart is a case that everything already handles. It took about 20 ms. |
| What nodes are told | A *layout*: only how the cluster differs from its file. | The whole map for 24,000 nodes would be about 6 MiB. And a cluster keeps its old file and certificates. |
| How they are told | Down the query tree, and with every reply of the map. | Storage nodes have no timer for it, so an idle fleet stays idle. A stale layout costs only time, since each stream and write names its shard and voters. |
| How a spare joins | It tells the map of itself. | An operator's call alone would lose the spares with a rebuilt map. |

The planner is a pure function of the map and of what the calls to some nodes showed. It watches only spares, learners and replicas that are fenced, so its cost does not grow with a healthy fleet.

It takes a spare in a third rack if there is one, and replicas that are away before drains. Each machine is the source of one copy at a time. If a learner is silent for 2 minutes or runs out of room, another begins.
If the absent replica catches up first, the copy is cancelled. A disk that does not name its shard's [founding](an-id-for-each-founding.md), such as a copy from before an upgrade, is never erased.

## What the tests found

The simulation runs two shards, three spares and two roots on the real code. Its first 200 schedules had 9 failures, the next 1,000 had 3, and the 1,500 after those had 4.
A model that had not written the code then tried real processes. None of this was released.

| Found | Cause | Rule now |
|---|---|---|
| **All of a shard's data was given up,** while two true voters ran. | A map that had gone back took the later layout from its node, and then undid it by its old reports. Emptied nodes got their old seats, and an override began from them. | The layout records the roster that each shard's seats are from. |
| **The real voters emptied their disks.** | Shard 0's retired first nodes were formatted again, founded a second map, and consented as an empty shard. | A map has a random id, and a node that knows of a move refuses any other. Guards in `init` alone had failed 3 of 3 times while no root ran. |
| A second override gave up saved writes. | The map had gone back just after the first one's record. A replica that had joined the new history, and lagged, then passed for the later. | Where such a disk has a log, the logs decide. |
| A voter emptied its disk. | Between its release and its restart it was chosen again, caught up, and was added. | A replica stops when it is released. |
| A root that restarted under load refused a shard's writes for good. | A stalled call kept the replicas with which it began, and lived while writes came. | A call reads the current layout at each use. Reads do too. |
| One old disk blocked a shard for good. | A voter came back on a disk from its former seat. It could leave that only on the word of three voters, and was one of them. | A guest that is empty, or to which the map has given a next seat, need not ask. |
| A pair never healed. | The only spare was copying for a drain when another replica died. It was cancelled, and then waited for three voters. | For a learner's copy, a whole pair's word will do. |
| A learner with a full disk was kept for ever. Once cancelled, it emptied its disk and was chosen again. | The planner knew only who answers. | A node says when it lacks room, and is passed over for `heal_after`. |
| A drain took out the voter with the only sound copy. | Having caught up was enough. | A voter makes way only for a learner without damage. |
| A drain never returned. | On four machines, the drained node stayed as the fourth placer. Or the spares that it counted on were dead. | The map leaves drained nodes, and a drain counts only spares that answer. |

## Figures

One busy machine of 32 cores, with loopback addresses for hosts and a light load. They say nothing of a real link, or of the writers' 99th percentile.

- 217 random faults, 20,366 writes, 955 edits and 10,644 checked reads gave no wrong answer. The longest time between two confirmed writes was 1.8 s.
- From a death to three voters, with `--heal-after 4s` and tiny shards: 6.4 s if the process was killed, and 9.5 to 13 s if it fell silent.
- A shard of 254 MB was copied in 0.68 s, and its learner voted 1.7 s later.
- A rack that was lost for 20 s, or cut off for 15 s, started no copy.

An upgrade was run on six machines in network namespaces, with TLS and four shards. Commit fd531f7c made the cluster, and overrode two shards after a power cut. All nodes were then upgraded in turn under writes, deletions and exports,
a seventh machine was added, and one of the six fell silent. With no file edited, its two shards had three voters again after the default 15 minutes and 6 s. No write waited over 0.3 s, and each of 254 exports had the right count.

## What is left

- With under six machines, the default spares can put two replicas of a shard into one rack. A rack of one machine cannot keep its replicas, and two in a rack are still better than a pair.
- A retired voter that is the only spare needs room for two stores to fill another seat of its shard. On a pair's word it only sets its disk aside, since that may hold the only sound copy of something.
- A retired node supplies no mends, and an override takes no learner in place of a dead replica.
- Three first nodes of a shard on disks from before version 5 wait only 2 s for the map, since their cluster may have none.

[Copies that yield](copies-that-yield.md) has the figures on shaped links.

## One run of everything

Nine machines in namespaces had nine shards of 50 MB, nine spares and links of 80 Mbit/s. Writes, deletions and checked exports ran throughout. No answer was wrong, and all 2,087,000 confirmed samples were there at the end.

| Step | Outcome |
|---|---|
| A machine dies | Three copies at 88 to 93% of a link. The writes' 99th percentile goes from 49 to 62 ms, and the longest write takes 0.6 s. |
| A second dies, and a night runs beside its copies | The night takes 18.7 s, as without them. The 99th percentile goes from 149 to 165 ms. |
| Both return, one on disks from the start | Their nodes become spares. |
| A rack is cut off for 18 s | No copy. **But one shard stopped:** a spare had put two of its replicas there, and the spares of its own rack had since come back unused. Such a replica now moves back by itself. |
| Two machines are cut off; one is added, and one drained and removed; the root restarts with its first file; four of six placers die | No needless copy, no other restart, and no refused write. |
| The power fails, and a machine stays dead | The status names one command, which frees all four shards. |

In a second run with that rule, on a badly overloaded host, the rack's loss stopped nothing. Copies had only 34 to 65% of links of 240 Mbit/s there. As the rack returned, its last silent machine was due at once; two copies began, and were cancelled a second later.
