# A storm on 24 machines

## Questions

One machine cannot run 2,400 replicas at their real pace, and [the earlier fleets](where-the-time-goes.md) never lost power.

1. A root [ran out of memory](bugs/a-root-ran-out-of-memory-after-a-site-was-lost.md) after the lead site was lost in mid-night. Does it still?
2. Do 800 shards elect within 3 s when their lead site loses power in mid-night, at peak writes?
3. What do writers feel when 800 replicas return at once?
4. Does a blackout that drops unsynced writes lose anything, and how soon do 800 shards serve again?
5. Where does the night's time go on 24 machines, and not on 192?

## Method

24 virtual AMD EPYCs of 8 cores and 32 GB stand in three sites, 10, 30 and 40 ms apart, with 2.5 Gbit/s between each pair. That is a quarter of the target's cores, memory and links.
Each holds 100 of the 2,400 replicas, with 192 MiB each, and its share of the 400 leaves and 40 mids. Six smaller machines run the roots, and those of the second and third site also the senders.
The disks held only a sixth of Kestrel: 250 million series, which is 640 bytes of cap for each series and copy. Live writes come at their real rate, 4.2 million samples a second, and the night has 5 million series and 7 billion samples.
The series that it does not export have 20 minutes of each day. All links use TLS. [`scripts/bench-fleet`](../docs/benchmark.md#a-cluster-on-other-machines) has the steps.

A power cut stops the processes, and shuts their ext4 image down without a flush, so unsynced writes are lost. The network is a tunnel on the machines' own cores, and machines differ by up to a factor of two. **Every figure is one run.**

## The first run

The code is commit b2b2e761. The fleet ran for 27 minutes, which is 100 core-hours.

**The rehearsal on one machine found only mistakes in the script. The fleet found two bugs before it had answered a query,** and both need thousands of nodes that start at once: [a crash](bugs/a-late-handshake-crashed-a-node.md), and [a map that never got a quorum](bugs/a-crowd-of-starting-nodes-starved-the-map.md).
We went on with 1 GiB for the first three placers. A first load of 375 million series had left no room on the disks.

| Night | First, beside the scrub | `--step 1m`, while the excerpts are built | Raw, nearly warm | `--step 1m --parallel 8`, warm | `--step 1m`, beside writes | The same, and the lead site loses power after 5 s |
|---|---|---|---|---|---|---|
| **Seconds** | 49.2 | 47.4 | 17.9 | 11.8 | 21.3 | 50.9 |
| Until the first series | 16.7 | 11.0 | 7.1 | 1.9 | 3.8 | 5.1 |
| Storage, ns a sample | 275 | 498 | 157 | 31 | 121, with the writes | 216 |
| Workers | 78 | 57 | 28 | 25 | 58, with the roots | 120 |
| Outside Sluice: the tunnel and the kernel's threads | 227 | 292 | 93 | 62 | 157 | Not read |

Every trailer was right. The last night ran in the second site, and the others in the first.

| | Without a night | Beside it |
|---|---|---|
| A write, from when it was due: median; slowest 1% | 0.6 s; 0.7 to 1.0 | 0.7 s; 1.9 to 2.0 |
| One device's hour in the second site: median; slowest | 0.10 s; 0.75 | 0.36 s; 2.7 |
| The same in the third | 0.11 s; 0.20 | 0.15 s; 0.96 |

64 clients of one root got 90 answers a second for single devices.

1. **The root kept to its budget,** at 1.45 GB of 2.
2. **Half of the shards had a leader after 1.3 s, 90% after 2.3, and all after 5.8.** But every write touches nearly every shard, so the last shard sets the pause. Writes stood still for 10 s, and again for 12, and senders were up to 29 s behind.
   Nearly all late shards had a replica on one machine. That had under one core idle throughout, and more than four went to work outside Sluice, where its neighbour spent about one. With a site dead every shard is a pair, so nothing can be routed around such a machine. We do not know what it was doing.
3. **The site's return** cost no request an error. The longest wait was 4.3 s, while senders were still catching up, and 3.4 s after that.
4. **The blackout lost nothing** of the night's series in the four whole minutes of writes before it. The first site stayed dead. A machine took 27 to 47 s to cut its power and start its 135 nodes again, and the first unconfirmed read had ended 10 s after the last. The override took 95 s.

## The second run

1. Does the map now come up with placers of 192 MiB, and does any node crash as it starts?
2. What do fewer, larger tasks gain, and what do small queries gain by asking few shards? Do those grow with the roots that are asked?
3. Was the long pause at the site's loss that one machine's?
4. What do [notaries](notaries.md) cost where each machine has a disk of its own, and how soon do 800 shards serve with them after a blackout?

The code is commit a421dc6b, on a new fleet of the same shape, for 22 minutes and 82 core-hours. All placers have 192 MiB. Again every trailer was right.

| Night, with `--step 1m` unless raw | First, beside the scrub | Cold | Warm | Raw, warm | `--parallel 16` | Beside writes | The same, in the second site | The lead site loses power after 3 s | With that site dead |
|---|---|---|---|---|---|---|---|---|---|
| **Seconds** | 17.2 | 14.5 | 10.3 | 10.2 | 9.6 | **13.2** | 34.2 | 26.6 | **20.8** |
| The first run's nearest case | 49.2 | 47.4 | | 17.9 | | 21.3 | | 50.9 | |
| Until the first series | 4.8 | 2.5 | 1.2 | 2.6 | 2.1 | 1.9 | 3.1 | 2.0 | 4.4 |
| Storage, ns a sample | 73 | 53 | 26 | 25 | 31 | 72 | 215 | 138 | |
| Workers | 40 | 24 | 22 | 21 | 24 | 44 | 92 | 72 | |
| The tunnel and the kernel's threads | 57 | 59 | 37 | 37 | 36 | 72 | 198 | | |
| The uploading machines' cores were idle, % | 36 | 24 | 40 | 45 | 32 | 22 | 23 | | |

From the sixth column on, writes ran, and their CPU is in the figures. The cold night read 42 GB, so some excerpts were probably still being built.

**The limit.** One site's 64 cores need 0.7 s at [the floors](the-roofline-of-the-night.md#the-floors) of 6.4 ns a sample, and 2.1 s more for 10.4 GB through the tunnel, at the 13 core-seconds a gigabyte of the earlier fleets. So the warm night is 3.7 times its limit of 2.8 s.
Our timing of plain TCP is of no use here, since a third of it crossed the links between sites. What stands in the way is the same as before: 800 streams of 60 series each cost storage ten times its floor, and the cores are 40% idle while merges wait for one input.

**Scaled to the target,** which has six times the samples and four times the cores, the night beside writes would take 20 s, and 31 s with a site dead. That is arithmetic, on nights that were warm.

| | Without a night | Beside the one in the lead site |
|---|---|---|
| A write, from when it was due: median; slowest 1% | 0.52 to 0.59 s; 0.58 to 0.96 | 0.55 to 0.62 s; 1.3 to 1.6 |
| One device's hour in the second site: median; slowest | 44 ms; 65 | 61 ms; 324 |
| The same in the third | 82 ms; 120 | 108 ms; 331 |

So the night is still noticed, by 1.3 to 2.4 times in the slowest writes, and by up to 5 times in the slowest of about 40 small queries.

1. **All 2,745 storage nodes were ready 59 s after the start,** and none crashed in about 10,000 starts.
2. **Small queries grow with the roots.** One root answered 400 a second to 64 clients, and 630 to 256. Four roots answered 2,320. But the very first 8 s after the start gave 16 a second, with waits of up to 7 s.
3. **The pause was mostly that machine's.** Half of the shards had a leader after 1.0 s, 99% after 2.4, and all after 3.1. The longest wait of a write at one root was 4.3 s, where 0.7 is usual, and no request failed there. The root peaked at 1.3 GB.
   **The site's return was worse than its loss:** waits of up to 10.6 s, and 503s for ten seconds. All that we read named shard 0, [whose replicas are the map's first placers](bugs/a-returning-site-stalls-the-placers-shard.md).
4. **Notaries cost these writes little:** medians of 0.54 to 0.66 s, and 0.65 to 1.15 for the slowest 1%. A write to 800 shards mostly waits for its slot. After a blackout with the first site dead, **all shards served again without an operator, and nothing was lost** of the five whole minutes that we checked.
   But that took 150 s from the cut, of which the nodes' start was 26 to 53 s, and the rest a queue for the map. A restart of all three sites took as long. They stay off by default, since small clusters pay more.

We cannot explain the night in the second site. It read 38 GB in 3 million reads, sent twice the bytes, and one of its eight machines uploaded nothing.

## The third run

1. What does release 94bc2de8 need on the same machines, for the night alone and beside writes, and for small queries? No fleet has compared the two.
2. How long is a night that is really cold, once every excerpt has been written? And does the slow night in the second site repeat?
3. Does a site's return still stall shard 0, now that a node keeps its links to its fellows?
4. With the defaults, how soon can a control room read after a blackout, and how long does the one override take?

The fleet had the same shape, and ran for 42 minutes, which is 153 core-hours. Release 94bc2de8 went first, and then commit cb4f9845 on freshly loaded disks. Every trailer was right.
The release knows racks but no sites, so it reads and uploads on all 24 machines, and sends most of the night between sites. The new code uses one site's eight.

**The machines' hosts were overbooked,** and more so during the new code's turn. Single machines lost up to 60% of their cores' time. So these figures are worse than the second run's, and they compare the two programs only roughly.

| Seconds, with `--step 1m` unless raw | First, beside the scrub | Cold | Warm, twice | Raw, warm | Beside writes, twice | The lead site is lost after 4 s | With that site dead |
|---|---|---|---|---|---|---|---|
| 94bc2de8 | 24.4 | 19.7 | 13.7, 13.2 | 9.2 | 30.9, 44.7 | 74.4 | Not run |
| Its machines' time that was stolen, % | 14 | 18 | 18, 16 | 15 | 10, 10 | 7 | |
| cb4f9845 | 26.0 | **36.7** | **19.1, 18.5** | 20.2 | **26.9, 23.6** | 65.9 | 23.4 |
| Stolen, % | 14 | 30 | 29, 28 | 29 | 21, 20 | 13 | 9 |

The release's lead site was only cut off, and the new code's also lost power. The new code's night in the second site was cold there.

| | 94bc2de8, warm | cb4f9845, warm | cb4f9845, cold |
|---|---|---|---|
| Machines that worked | 24 | 8 | 8 |
| CPU a sample, in ns: storage; workers | 69; 41 | 39; 30 | 100; 41 |
| Scans: half, 90% and all of the machines were done after, in s | 11.9, 12.2, 12.2 | 16.4, 16.9, 16.9 | 35.0, 35.0, 35.0 |
| Uploads: the same | 12.1, 12.7, 12.7 | 15.4, 18.1, 18.1 | 33.5, 36.2, 36.2 |
| Until then, % of the cores: in Sluice; in the tunnel and the kernel; stolen; waiting for a disk; idle | 33; 8; 16; 2; 41 | 34; 8; 28; 0; 29 | 32; 6; 30; 6; 26 |

There is no tail, since every task merges a stream from every machine, and so all go at the pace of the slowest. The limit is still 2.8 s, so the warm night took 6.6 times that.

| Beside those nights | 94bc2de8 | cb4f9845 |
|---|---|---|
| Samples saved a second, of 4.0 million, without a night | 4.0 million | 3.7 million |
| The same, beside each of the two nights | 2.3 and 2.0 million | 3.8 and 3.5 million |
| Failed requests, which the senders repeated | 5,144 and 47,507 | 0 and 0 |
| A write's slowest 1% at the four roots, from when it was due, without a night | 0.8 to 1.6 s | 3.2 to 3.9 s, and 18 s at one |
| Beside the first night; the second | 15 to 18 s; 26 to 44 s | 3.5 to 4.7 s, and 33 s at one; 5.6 to 7.1 s, and 35 s at one |
| One device's hour: the median without a night; beside the first | 0.19 to 0.21 s; 0.54 to 0.59 s | 0.29 to 0.59 s; 0.31 to 0.46 s |

That one root shared six cores with its sender, and the host took 38% of them. It was behind from its first seconds on.

1. **Alone, the new night is slower than the release's on this fleet, and beside writes it is faster.** It costs 0.63 of the CPU, but has a third of the machines. That is the price of keeping the night off the links between sites, which here were wide enough for it. The release got its time by halving the writes, and by failing many of them.
2. **A cold night takes twice as long as a warm one,** and reads 40 GB by the machines' counters, which count the image and the disk under it. That also explains the second run's slow night: the second site's replicas had never served it, so it was cold. Again one of that site's eight machines uploaded nothing, and we do not know why.
   Scaled to the target, with six times the samples and four times the cores, the cold night would take 55 s, which misses the aim of 30. The second run's would take 22 s. Neither had writes beside it. The warm night with a site dead, beside writes, scales to 35 s.
3. **The site's loss and return.** 798 shards had a new leader within 2.8 s, and half within 1.2. The other two logged no election in those seconds. The longest write took 4.3 to 6.5 s at the three sound roots, as in the 20 s before, and one of them failed 1,178 requests.
   The return no longer stalled shard 0. Those roots failed no request, and their longest write took 2.2 to 5.0 s. The overloaded root got 503 from other shards for about 25 s.
4. **After the blackout the override failed.** The lead site stayed silent. For ten minutes the map mostly had no quorum, with over 3,000 callers waiting at one placer, and `sluice override --all` gave up after two silent minutes. An unconfirmed read of a minute of 4.8 million series took 36 s, and an earlier one had not ended after 60.
   55 s after the lead site was switched on, all shards served, and **nothing was lost** of the four whole minutes that we checked.

**Small queries were no faster than the release's.** 64 clients of one root got 45 to 87 answers a second, against 65 to 123, and 256 clients got 124 to 285, against 130. Each query read only 20 shards, but first waited for a round that lasts as long as the slowest machine. We first blamed the root's wait for more clients too, but in two dumps it was waiting for the round. A lone query took 0.12 s, against 0.15.

## The fourth run

The third run's failure [was mended on one machine](a-crowd-at-the-map.md), which holds only 300 shards at their real pace.

1. Do 800 shards start with those fixes, and does one override now end a blackout that leaves the lead site silent? How long does it take?
2. The target is a cold night beside writes, with all sites and with one dead. No run has timed those two.

The code is commit 68c0cbfb, on a new fleet whose senders' machines had 8 cores. It ran for 14 minutes, which is 53 core-hours. The hosts took 9 to 13% of the uploading machines' time. Every trailer was right.

| Night, with `--step 1m` | First, beside the scrub | Cold | Warm | Cold, beside writes | Warm, beside writes | Cold, beside writes, and the lead site loses power after 5 s | Cold, beside writes, with that site dead |
|---|---|---|---|---|---|---|---|
| **Seconds** | 16.1 | 16.3 | 9.7 | **28.3** | 13.0 | 35.8 | **24.2** |
| Until the first series | 4.3 | 2.6 | 1.5 | 3.9 | 1.9 | 3.7 | 8.0 |
| Storage, ns a sample | 54 | 52 | 24 | 119 | 58 | 140 | 91 |
| Workers | 32 | 21 | 18 | 51 | 32 | 64 | 46 |
| Uploads: half, 90% and all of the machines were done after, in s | | 14.7, 15.9, 15.9 | 8.5, 8.8, 8.8 | 25.9, 27.9, 27.9 | | | 22.4, 22.9, 22.9 |
| Until then, % of their cores: in Sluice; in the tunnel and the kernel; stolen; waiting for a disk; idle | | 42; 15; 11; 6; 26 | 41; 13; 9; 1; 37 | 38; 15; 13; 7; 26 | | | 41; 15; 13; 7; 24 |

**Scaled to the target,** by a factor of 1.5, the cold night beside writes would take 42 s, which misses the aim of 30. With a site dead it would take 36 s, where the aim is 45. The two differ by less than single runs do here.

**What stands in the way.** The warm night takes 3.5 times its limit of 2.8 s, and there is no tail. A cold one doubles storage's CPU, to 52 ns a sample. We did not profile that, and the disks here are files on other disks. A quarter to a third of the cores stay idle, since a merge waits for the slowest of 800 streams.

| At the four roots | Without a night | Beside the cold one | Beside the warm one |
|---|---|---|---|
| A write, from when it was due: median; slowest 1% | 0.62 to 0.65 s; 0.8 to 1.0 | 1.6 to 2.0 s; 2.9 to 4.6 | 0.9 to 1.0 s; 1.6 to 1.7 |
| One device's hour: median; slowest | 75 to 125 ms; 210 to 325 | 340 to 400 ms; 675 to 1,250 | 200 to 230 ms; 575 to 690 |

So the writes kept their rate, and none failed, but **a cold night is noticed,** by three to five times.

1. **The start and the override work.** All 2,745 storage nodes were ready 29 s after the start, where the third run needed 71. After the blackout, with the lead site silent, the machines' nodes ran again 28 to 57 s after the cut, and the map had a quorum by 48 s.
   An unconfirmed read of one device, begun at 33 s, had its answer at 49. One `sluice override --all` took 70 s, and all shards served 153 s after the cut. **Nothing was lost** of the four whole minutes that we checked.
2. **Elections are quick, and what follows them is not.** Half of the shards had a leader after 1.1 s, 99% after 2.7, and all after 3.2. But for 20 s the roots saved only a third to a half of the writes, whose senders fell 15 to 20 s behind.
   Shards that had elected the third site [handed over to the second](bugs/a-trickle-of-handovers-slows-all-writes.md), a few dozen each second. The site's return has the same trickle. It failed no request, and writes waited up to 7.9 s.
3. **Small queries** reached 360 to 580 a second at each of four roots, with 256 clients each, or 1,880 together. But [the first crowd](bugs/the-first-crowd-of-small-queries-is-slow.md) again waited 7 to 8 s, and the next 6 s gave only 40 to 88 a second to 64 clients.
