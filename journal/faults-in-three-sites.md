# Faults and targets in three sites

This lists which faults of sites have been run, and how the targets stand.

## Method

**The simulation** is that of `internal/storage/replica`, with two senders and round trips of 10, 30 and 40 ms. Its power cuts always drop unsynced writes, and each run checks every saved sample.

**Real processes** ran in three network namespaces of one very busy machine, with TLS, the same round trips, 200 Mbit/s, three machines in each site and three shards. A client in each site wrote to all shards about 15 times a second, and afterwards read every saved sample back. Each case ran once.
For power cuts, each site's disks were an ext4 image, which was shut down without a flush. The roots' records of confirmed writes were not on it. Those clusters had notaries. Six blackouts were repeated, because the rig had mounted an image again that was still shut down.

## Faults

No saved sample was missing in any of these.

| Fault | Test in the simulation | On real processes | Unsynced writes dropped there |
|---|---|---|---|
| Each site and each link: cut, cut one way, flapping, 1% loss, a tenth of its rate | `TestSitesAndLinksFailUnderLoad` | All 30 cases, for 12 s each. Those of the lead site ran again on fresh clusters, since the lead had not always returned. Clients outside a faulty site waited at most 1.1 s. The load was far below even a tenth of the rate. | No power cut |
| Six orders of a blackout, gaps of 0, 3 and 30 s, each site dead in turn | `TestABlackoutThatLeavesASiteDeadNeedsNoOperator` | All 39 cases. Writes went on 3.5 to 9.6 s after the power was back. | Yes |
| The same with an old or empty disk on a replica, a notary or a placer | `TestABadDiskInABlackoutLosesNothing`, and `TestSimulationInSites` of the register, in one order | Four cases without gaps, on nodes that were all three. Three went on in under 5 s. One empty disk waited for the dead site, as it may. | Yes |
| The dead site returns with entries that were never acknowledged | The blackouts, which begin in the middle of a round | It returned in every blackout, and nothing halted. We did not check that it had such entries. | Yes |
| A site is lost during a split or a heal | `TestGrowingInSites`, `TestHealingInSites` | One growth and two drains. Writes waited at most 1.1 s, and the commands succeeded. | Yes |
| A site or link is lost during a night | `TestSiteSchedules` in `treesim` | `TestTheNightStaysInItsSiteAndOutlastsACutLinkAndALostSite`, and [on 24 machines](a-storm-on-24-machines.md) | Only on the 24 |
| A machine dies while a site is dark | `TestAMachineDiesWhileASiteIsDark` | One case. Writes went on 2.3 s after the site's return. | The site's |
| A cut-off site returns just after the first has died | `TestASiteThatWasCutOffStandsInQuickly` | [3.5 to 3.9 s](bugs/a-round-from-before-a-sites-return-holds-up-the-map.md), with 33 shards | No |
| A site returns after hours | Only after two minutes, with trimmed logs: `TestASiteThatReturnsLateCatchesUpAndLeadsAgain` | [After 15 million samples](leading-from-the-first-site.md#a-sites-return), on earlier code | No |

In three blackouts one client waited for about its timeout of 30 s, while the other went on. The figures leave those out. Each had probably had a request under way at its own root when that lost power.

The project's own tests on real processes are in `internal/dev/e2e/sites`. They cut sites and links, and kill sites, but drop no unsynced writes.

## Targets

These are of 12 shards on the same rig, unless they say otherwise.

| | Must | Aim | Measured | Holds |
|---|---|---|---|---|
| An export's bytes across sites | 5% | 2% | 1.4 to 1.7% of 112 MB through a root. `--in-cluster` had 1.5 to 1.7% [on earlier code](reading-in-ones-own-site.md), and a test bounds both together. | Yes |
| Bytes across for a live sample | 24 | 12 | 22.4, over 1.2 million samples | Yes; not the aim |
| Far round trips for a write in the lead site | 1 | | A median of 21 ms, with the nearest site 10 ms away. The simulation requires less than two round trips. | Yes, in the simulation. This machine adds too much to tell. |
| The same for a small query anywhere | 1 | | 21, 19 and 39 ms, where a round trip is 10, 10 and 30 | Yes |
| Pause of writes when a site or link is lost | 3 s | 1 s | At most 1.1 s with three shards. With 200 shards, two waits of 1.5 and 1.6 s in a row. On 24 machines, 798 of 800 shards had a leader within 2.8 s, but writes [lagged for up to 20 s](bugs/a-trickle-of-handovers-slows-all-writes.md). | On small clusters, and not with 800 shards. |
| Pause of the night | 3 s | 1 s | Not measured again. A loss added 0.6 to 2.0 s on earlier code. | On small clusters |
| The night with a site dead, over the usual one | 1.5 | 1.1 | 1.47 at the median and 1.8 at worst, for exports of 1.2 s. On 24 machines, 1.58 on one fleet, and 0.85 for cold nights on another. | At the edge |
| Reading after a blackout with one site dead | 30 s | 30 s | 5.1 s, unconfirmed. On 24 machines and earlier code, the first series came after 18 s, and one try took over a minute. | On small clusters |
| Writing after it | One command | 30 s | One override, and writes 17 s after the blackout. With notaries no command, and at most 9.6 s. [300 shards](a-crowd-at-the-map.md) took one override of 13 s. | Yes, up to 300 shards |
