# A crowd at the map

## The problem

On [a fleet of 800 shards](a-storm-on-24-machines.md), a returning site stalled all writes for 10 s. After a blackout the shards needed 100 s to get through the map. With the lead site silent, the map mostly had no quorum for ten minutes, and an override gave up.

Requests already shared rounds, so more batching could not help. A log of every round and canvass, with 200 shards on one machine, and the fleet's stacks showed five causes.

| Cause | Change |
|---|---|
| Every node asked the first placer, which keeps only 307 links at 192 MiB. Each further request cost it a handshake. | With sites and over 64 shards, each node asks one of its own site's placers. That forwards whole batches to the first, and answers from the map that comes back. |
| Callers that it kept waiting went on to the other placers and to the roots. All of those then ran rounds, which overtook each other. | Only the first placer that works runs forwarded requests. If it leads and fails, the caller asks no other. Placers that have restarted leave it a minute for its first round, and not 10 s. |
| After a blackout the first round canvasses all nodes, and with a site dead, three quarters of the rest must answer. Of 256 handshakes at once, about a third missed their second. Five canvasses in a row reached 144 to 295 of the 306 that were needed. | A canvass of many nodes keeps its answers, and asks the silent ones again for as long as more answer. |
| A round that was overtaken kept its canvass only if that had begun in the last 3 s. With 915 dead nodes a canvass takes 4 s. | The 3 s count from its end. |
| Healing called all 800 fenced replicas twice a second, and most calls needed a new link. | Those that answer take turns, 128 at a time, as idle spares do. |

The override had a cause of its own. It surveyed 128 shards at a time, and each turn waited 3 s for the dead site. Three or four surveys of seven turns outlasted the client's minute. It now takes a shard for each MiB of the root's memory.

A returning site's own placers are fenced replicas, so its crowd now falls on nodes that no write waits for.

## Options that we did not take

| Option | Why not |
|---|---|
| Placers on spares | Operators switch spares off, and a growth restarts them all at once. The crowd would still bury one node. |
| A relay on each machine | It starts with its callers, and is often not there yet. Placers already have links to each other that are never closed. |
| Forwarding each request by itself | That saves the handshakes, but thousands of calls would still wait in the first placer's memory. |
| Forwarding in every cluster | A request waits for two batches, and a placer finds out by itself that the first is dead. Forced on in the simulation with 12 shards, that made a stand-in take up to 4.5 s, where 3 are allowed. It broke no other promise there. |

## Measured

One machine with three network namespaces, TLS, and round trips of 10, 30 and 40 ms. All nodes are killed, and two sites start again. The first stays silent. The nodes shared 18 cores with much other work, so these are single, rough runs. The changes were not timed one by one.

| | Before | With forwarding and the kept canvass | With all |
|---|---|---|---|
| 200 shards of 64 MiB with notaries: from the last node's start to the first saved write | 63 s | 14 and 19 s | Over 25 s, in a run in which the disk was so busy that the starts alone took 25 s |
| 300 shards of 96 MiB without: `sluice override --all` | | | 13 s, and writes 4 s later |

No saved sample was missing in the runs that served again. A first start of 500 shards on those cores was not ready after two minutes, since the three founders got too little CPU for their handshakes. That start did not forward yet, and does now. We did not repeat it.
