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
