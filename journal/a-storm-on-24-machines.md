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
