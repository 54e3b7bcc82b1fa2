# The map in three sites

## The problem

The map's six placers replace one that has been silent for 10 s, from any rack. That suits racks. Between data centres it turns two faults that the shards survive into an outage.
A design review (a model) showed it on 94bc2de8: site 2 was dark for 25 s, so the placers became three in site 1 and three in site 3. Then site 3 died, and site 2 returned. Site 1 had every write, but three of six placers are no quorum, so nothing could be repaired until an operator overrode.

## How many placers

The [register](a-map-that-outlasts-old-disks.md) believes all restarted placers but one. So after a power cut, *n* placers need *n* − majority + 2 that answer, and a majority too.

| Placers in the three sites | Any two sites, after a power cut | A site and a machine, while running |
|---|---|---|
| 1, 1, 1 | No: it needs all three | No |
| 2, 2, 1 | No: 3 answer, and 4 are needed | No |
| **2, 2, 2** | Yes: 4 of 4 | No |
| 3, 2, 2 | No: 4 answer, and 5 are needed | No |
| **3, 3, 2** | Yes: 5 of 5 | Only if the site is the small one |
| **3, 3, 3** | Yes: 6 of 6 | Yes: 5 of 5 |

So there are nine where the machines allow it, eight or six otherwise, and never seven.

With one machine in some site, none of the good rows is possible. Two placers on one machine would go back in time together, which is two bad disks. Roots as placers without disks do not help either: with three of them, a power cut leaves two believed of the three that are needed.
Each site then has one placer, and while one is away the map is chosen as without sites. `sluice topology` warns of that.

## A dead machine's seat

The first design simply kept a silent placer in its seat unless its site had a substitute. With three machines in a site there is none, and nine placers of which one is dead are worse than eight: after the loss of another site five answer either way, but the eight then survive a restart and the nine do not.

So a site gives up its third seat when only two of its machines work. A site that is going dark must not look like that, though its placers time out one after another. It therefore shrinks only while two of its placers have answered their last call. Any other silent placer keeps its seat for ever.

## What keeping silent seats broke

Much had relied on silent placers leaving after 10 s.

| What | Change |
|---|---|
| Clients ask the placers in order, and would wait 1.5 s for each dark one, at every request. | Silent placers move to the end of the order, and the others take turns by site. |
| The search for a successor tries a few machines a second. In a dark site of 800 it would fail for minutes, and with it any move in another site. | A round's last search passes over the nodes of dark sites that have not just answered. |
| A move waited 2 s for all its members. [Two leaders across a cut link then overtook each other for ever.](bugs/a-cut-link-made-two-placers-duel.md) | It waits only for newcomers. |
| [A placer that restarted behind a cut link](bugs/a-placer-behind-a-cut-link-never-became-ready.md) was never taken into a round. | It runs the round itself. |

I had expected a cut link to need no thought, since both sides keep each other's seats. The last two rows show that this was wrong. The first of them was found only because the placers' order, which a run on real processes happened to print, did not change.

## Files that differ

Each node reads the sites from its topology file, and any storage node may come to lead the map. One forgotten file would then shrink the map, and heal across sites.

| Option | Outcome |
|---|---|
| Put the sites into the fingerprint, so that such nodes refuse each other | No rolling restart could then add sites. |
| Only name the difference in the status | That is a warning in place of a guarantee. It is done as well. |
| **The first placer records its file's sites in the map's layout** | Chosen. A node whose file has none takes the layout's. The record is dropped only when all placers answer, and none has sites in its file. |

A node of 94bc2de8 ignores the record, and drops it when it writes the map. The first placer then records it again. So the rules hold for certain only once all nodes are upgraded.

## What was checked

The register's simulation had never had more than six members. `TestSimulationInSites` has six, eight or nine out of twelve nodes, darkens and restarts whole sites, and ends with a blackout from which one site does not return.
In 10,000 schedules, 93,879 changes passed and 556,365 failed, with 4,709 moves, 936,191 restarts and 107,562 bad disks. No two rounds returned lists that differ, and every schedule ended with a round. Three mutants fail it, at the seeds 1, 4 and 539.

These ran once each on real processes: nine machines in three network namespaces, with TLS, 12 shards, round trips of 10, 30 and 40 ms, on four cores of a busy machine. "Power off" killed the processes, so unsynced writes survived. Where a client wrote meanwhile, it read every saved sample back.

| Fault | Outcome |
|---|---|
| Site 2 is off for 25 s, site 3 dies, and 2 returns | Writes resume after 13.9 s, with no operator. |
| Blackout, and the site that failed first stays dead | Writes resume after 8.4 s. |
| Blackout at one instant, or in turn with the last site dead | The map has a quorum. The shards wait, as before. |
| Site 1 is off, and then a machine of site 2 | The map goes on, and shrinks to eight. That machine's shards resume about 6 s after site 1 returns. |
| Site 1 is cut off three times for 12 s | No request fails in site 2, and no seat leaves its site. |
| The link between sites 1 and 2 is cut for 50 s, and a machine of site 2 restarts | The map moves once, to reorder its placers. No request fails in site 3. |
| Site 1 hears nobody for 28 s; or it loses 1% of its packets, with all links at 20 Mbit/s | No request fails in site 2. The loss moves nothing. |
| Site 3 returns with all its disks empty | It refills, and has its three seats again. No request fails in site 1. |

Choosing the placers among 2,400 machines takes 6.5 ms once a second, where it takes 1.9 ms without sites.

## What is left

- Across a cut link, the first placer is in one of the two sites, and takes the other for dark. A dead machine there is not replaced until the link is back. A first placer in the third site would see both.
- The 13.9 s were [taken apart later](a-site-that-stands-in.md).
