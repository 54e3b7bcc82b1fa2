Replaced by [A bound on the bytes in flight](a-bound-on-the-bytes-in-flight.md), but for the equal niceness of all nodes.

# Exports yield, by the delay of tiny calls

**Problem.** On [the real night](the-real-night.md), writes fell from 25 to 5.6 million samples a second during the export. On eight machines at half their capacity, eight exports took the
writes' 99th percentile from 0.8 s to between 11 and 19 s. An export had no brake, so it filled whichever queue was the limit, a core or a link, and every write stood in that queue.
`sluice up` made it worse: on a crowded machine it gave storage nodes a niceness of 15, and they take the writes.

The aim: beside exports, writes keep 99% of their rate; their 99th percentile and a small query's median are at most 1.5 times as long; and the export
takes at most 1.5 times as long as it did while it starved them.

## Where the signal comes from

| Signal | Why not |
|---|---|
| None: niceness | In a prototype, equal niceness took writes from 63–83% of their rate to 100% where cores were the limit. It did nothing for links, and small queries still took 80 to 210 ms against 15 to 35. |
| The server's own late write calls | It worked in a prototype, at 0.55 to 0.6 of the export's speed. But a leaf that runs an `--in-cluster` task takes no writes, "late" needs a threshold that fits every cluster, and a sick machine is always late. |
| **Tiny calls to a panel of nodes, against their own time during a pause** | Chosen. It is the idea of LEDBAT. The time of a call during a pause is the *baseline*, and pauses follow the wall clock, so that all servers measure it together. Any server can do it. Delay that the export doesn't cause is part of the baseline, and so holds nothing back. |

A call's time has the queues of both machines' cores and links in it, and its answer adds the node's last sync. The slowest machine is left out. Otherwise the
export would crawl at a rate that the sick machine can bear, and the tree would never find it slow.

The brake cuts the rate when calls exceed the baseline by more than an *allowance*, which is a share of the baseline plus a fixed *slack*. *Small grants* means that credit goes down the tree in small steps, and not in bursts.

## Where the brake is

We built it in two places: at the top of the stream, and on each storage node, which times its two peers (commit cface99). Each row is two runs on a quiet machine of 32 cores (AMD EPYC), with a cluster of 12 shards,
6 leaves, 2 mids and 3 roots on four cores, generated series, and senders at a fixed rate. Waits are medians, as multiples of those without the export.

| A link of 1.6 Gbit/s, shared by all, is the limit | Export | Writes | Ten series |
|---|---|---|---|
| Commit a9136c6 | 8.9 s | 5.2 to 5.5 | 9 to 10 |
| Top, slack of 0.5 ms | over 30 s | 1.1 to 1.2 | 1.2 to 1.3 |
| The same, with small grants | 14.6 to 16.0 s | 1.1 to 1.2 | 1.3 to 1.5 |
| **Top, small grants, slack of 1.5 ms** | 13.7 to 13.8 s | 1.2 to 1.3 | 1.3 to 1.5 |
| Top, small grants, slack of 4 ms | 11.5 to 11.6 s | 1.7 to 1.8 | 1.7 to 1.8 |
| Storage nodes, slack of 1.5 ms | 16.5 to 17.0 s | 1.5 | 1.4 to 1.5 |

| The cores are the limit, at two thirds of a9136c6's capacity | Export | Rate kept | Writes | Their 99th percentile | Ten series |
|---|---|---|---|---|---|
| Commit a9136c6 | 5.5 to 5.7 s | 93 to 94% | 45 | 38 to 46 | 6.5 to 7.4 |
| Equal niceness, no brake | 6.1 to 6.7 s | 98.9 to 99.9% | 8 to 13 | 11 to 21 | 6.3 to 7.6 |
| **Top, small grants, slack of 1.5 ms** | 30 s, when the writes ended | 99.9% | 1.7 to 1.8 | 1.8 to 3.1 | 1.8 to 1.9 |
| Top, small grants, slack of 4 ms | 16 to 19 s | 99.9% | 2.2 | 7 to 14 | 2.4 to 2.5 |
| Storage nodes, slack of 0.5 ms | 33 s, likewise | 99.9% | 1.4 to 1.6 | 1.4 to 2.0 | 1.7 |
| Storage nodes, slack of 4 ms | 29 to 30 s, likewise | 99.9% | 1.8 to 1.9 | 2.0 to 3.1 | 1.9 to 2.1 |

On links the top gives the faster export and the shorter median, storage nodes the shorter 99th percentile, and on cores the two are alike. On separate machines (below) the top was clearly better. It also makes calls from a few servers and not from 1,600 nodes, sees a root's own link, and makes
no node look slow to its parent. Storage nodes would have one advantage: they also hold back a PromQL aggregation, whose result is small.

**The aim is missed on those four cores, and no setting of the brake meets it.** To end within 8.4 s the export needs a third of the machine, and a fifth already doubles the waits.
With 12 shards, a lower rate of writes only makes each call to a leader smaller, and writes still use most of the cores. So two thirds of the capacity does not leave a third idle. We chose the writes.

## On separate machines

Three virtual machines of 4 cores held 96 shards, 24 leaves, 3 mids and 3 roots, with TLS. A fourth sent 650,000 samples a second to two roots, and exported through the third, which alone took 4.8 to 5.3 s on either commit.
The machines were noisy. Ranges cover all runs, and waits are in milliseconds.

| | Runs | Export | Rate kept | Writes, median | 99th percentile | Ten series |
|---|---|---|---|---|---|---|
| Commit a9136c6, no export | 3 | | 99.4 to 100% | 275 to 343 | 484 to 749 | 87 to 132 |
| Commit a9136c6 | 3 | 5.8 to 6.4 s | 93 to 100% | 373 to 1,351 | 891 to 2,922 | 133 to 243 |
| No export | 3 | | 99.6 to 99.9% | 153 to 164 | 331 to 386 | 53 to 68 |
| No brake | 1 | 7.0 s | 99.4% | 355 | 1,085 | 128 |
| **As released** | 3 | 14 to 17 s | 99.3 to 99.6% | 210 to 336 | 793 to 1,297 | 97 to 119 |
| Allowance of 100% of the baseline, not 30%; a third of the calls | 4 | 13 to 21 s | 99.1 to 99.6% | 204 to 229 | 525 to 915 | 74 to 101 |
| The same, without small grants | 4 | 7.9 to 14.8 s | 99.2 to 99.8% | 192 to 231 | 497 to 910 | 81 to 107 |
| 30%, a third of the calls, without small grants | 2 | 16 to 23 s | 99.2 to 99.4% | 170 to 187 | 429 to 446 | 66 to 72 |
| On storage nodes, with an earlier rule for cuts | 1 | 34 s | 99.4% | 755 | 1,949 | 172 |

**The aim is missed here too:** the rate holds, but the writes' 99th percentile is about 2.4 times as long as without an export, and the small query 1.6 times. The export takes 2.7 times as long as it did.
No row meets all the bounds. Three exports at once took 22 to 23 s each, with a 99th percentile of 1.04 to 1.07 s.

Small grants cost about half of the export's speed here, where they doubled it on the shaped link, and we did not find out why. We kept them because a root's link is what Kestrel's night fills,
and on the full tree most frames are small anyway. On the link, the larger allowance twice in four runs settled on a full queue (ten series in 40 and 89 ms, against 9). Fewer calls at an allowance of 30% look worth trying next, since the calls themselves seem to slow the writes.

**Equal niceness has a price.** With 47 nodes on four cores of one machine, an export by itself took about 15% longer (1.75 to 1.95 s, against 1.5 to 1.8), since the mids and the root no longer come first.
On separate machines it cost nothing, and the old niceness with the brake was no better for writes.

**The slack has a price too.** It was raised from 0.5 to 1.5 ms on the figures above. In the simulation, a service of 1 ms then took up to 2.3 times as long beside the results of 64 servers,
where the test had allowed 1.75. The test now has a service of 5 ms, beside which the slack is small, and its limits were set anew for that: results get 0.079 to 0.147 of the cluster in the two cases concerned, and others take up to 1.77 times as long.

## What failed

- **Letting a result run free until the first review.** Its windows grew meanwhile, the tiers went on filling them through the pauses, and the baseline came out at 7 ms where the truth was 0.4. Now one answer starts the first pause.
- **Learning the baseline whenever the rate was at its least.** In the simulation of 64 servers, each took the others' load for the baseline.
- **Cutting to the rate achieved, and rising only once the rate was nearly achieved.** The full tree stalls often, so the rate ratcheted down to the least and stayed there. The rate now rises whenever results have had to wait for it.
- **Counting every sync as a write.** Idle replicas probe their logs, and elections add entries, so exports yielded to nothing. The first one after a start took twice as long.
- **The wrong guess was that the rate is what matters.** At 35 MB/s, a link that was two thirds full had queues of 3 to 4 ms, because each tier answered a grant with a megabyte at once. Small grants doubled the export's speed at the same delay.
  [Bursts save CPU](quiet-sockets-and-bursts.md), so only a yielding result asks for small frames, and each tier passes that wish down. (The first two tables' runs made grants small by their time, for all streams.)
