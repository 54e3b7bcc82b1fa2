# Splitting a shard

**Problem.** A fleet that outgrew its shards needed a second cluster, and a copy of everything. A split must lose nothing under any fault, keep two copies of all data throughout, and hold no write up for over 3 s. Kestrel would do it 800 times in a row.
[Replication](../docs/replication.md#splits) has the steps, and [another entry](a-query-keeps-its-count-of-shards.md) the side of the query servers.

## Options

| Design | Outcome |
|---|---|
| *Cut, then wait.* Three learners follow the log. At the cut the parent hides the other half, and purges it once the child has three scrubbed voters. | The plan, and not built. It needs a hidden state in every cursor, and a release. Worse, the hidden half protects nothing by itself: if the learners die just before the cut, someone must rebuild the child from a store that has gone on, or from a log that may be trimmed. |
| *Close, then decide.* One entry closes the parent, and a second cuts or opens it again. | Not built. Each leader would have to finish its predecessor's attempt. |
| **Wait, then cut.** The leader pauses its rounds until three heirs hold its whole log durably, and the cut is the next entry. | Chosen. The pause lives in the leader's memory, so a failed attempt leaves nothing. Three whole copies exist before the cut, so that can simply delete. |

So the cut is a tombstone that tests a hash, in about 100 lines of the store. Scans, tallies, mends, excerpts, stubs, purges and sweeps needed no change. The price is the pause: one small seal on each heir.

## Smaller choices

| Question | Choice | Why |
|---|---|---|
| What an heir is | A store without a log | Raft's three seats stay three. After a crash it fetches from its last seal. |
| When it becomes a replica | On the map's record, not on the parent's word | An override may give up a cut that is not yet recorded. |
| Whether it recovers | Not if the cut names its process | That process is older than the shard, and has forgotten no promise. A cold start would wait for all three, so one death at the cut would have needed an operator. |
| When a replaced heir empties its disk | Once the child has begun | The leader may just have counted on it. |
| A parent that has lost its cut | Waits for an override | At first it [cut itself again](bugs/a-shard-cut-itself-on-hearsay.md). |
| Who leads the child | A seat that follows from its number | The planner gives that seat to the machine with the fewest leads, so the map stores nothing. |

## Eight hundred in a row

The count of shards is one number, so cuts go in strict order. At 400 shards each took 0.54 s: the first placer decoded, encoded and sent the whole map in about six rounds, and every query server got all added nodes again.
Cutting several shards for one record would close them all while any one is stuck, so rounds were made cheap instead:

- The placer keeps the last map decoded, and compresses it.
- A layout leaves out the added nodes if its receiver has them, and goes down the tree once a second.
- Heirs are named in batches. The scheduler tells the next parent at once, and looks at the others only twice a second.

Together these gave 0.15 s a split from 400 to 552 shards, on one machine of 32 cores. They were not timed apart. The longest write took 1.06 s, against 1.13.
Before, `grow` had also refused 600 sound spares, since it sent all of them the layout within one timeout.

## What was checked

`TestGrowing` is the simulation of healing, with faults that aim at five steps of a split. Of 10,020 schedules, 5,000 ran after the last change of a rule. Each takes 0.3 s of CPU.
One failed: seed 30161 at commit 220ca025f never became whole, because the map forked after three retired placers returned on old disks. That [is fixed](bugs/retired-placers-began-a-second-map.md).
The simulation missed the one loss, since it never takes a whole shard back to copies.

Of the first 27 mutants, five survived. The simulation did not notice a parent that shows the child's series too, and four scripts missed their moment. All 29 fail now.

Real processes showed two faults that the simulation could not, since it asserts no speed there. An idle leader noticed its turn only at its next timer, 10 s later. And an heir that heard of the cut from the map first went through a recovery.

One schedule put four former placers on old disks at once, and they formed [a second map](bugs/former-placers-can-form-a-quorum.md), which would not record the cut. The leader now compares its history with the map's first. For a while the simulation spoiled at most three spares at a time, which only hid [the cause](asking-around-for-another-map.md).

## Figures

A shard of 1.9 million series and ten minutes, 384 MB, was split under 32,000 samples a second on a busy machine. The three copies took 0.8 s, and the child had a leader 83 ms after the cut. The longest write took 0.40 s, against 0.08 before. Purges and sweeps took 14 s more.
Beside four other clusters that saturated the disk, the same copies took 53 s.

## A doubling, by calculation

An eighth of the shards are copied at once, or four, each replica from another machine. So 800 shards of 495 GB become 1,600 in seven waves, with up to 550 copies on the network at once.

| | At 1 Gbit/s a node | With faster links |
|---|---|---|
| A copy | 68 minutes, at [97% of the link](copies-that-yield.md) | 17 minutes, at 480 MB/s if the disks allow |
| In all, with an hour for the last purge | 9 hours | 3 hours |

## Larger nodes in place of more

Once a store cannot keep the numbers of all active series in memory, its writes need reads.

| Memory | Active series | A minute's samples take: mean, most | Peak memory |
|---|---|---|---|
| 2 GiB | 3.8 million | 1.6 s, 9 s | 1.3 GiB |
| 2 GiB | 8 million | 36 s, 50 s | 1.6 GiB |
| 8 GiB | 15 million | 15 s, 59 s | 4.3 GiB |

That is the store alone, by its benchmarks, on four cores of a busy machine, for 30, 7 and 12 minutes of samples, with their seals and merges.

## What is left

- A growth cannot be called off, and one stuck shard holds up all later ones.
- Heirs copy the whole store, and drop half. Copying half would need the parent to rewrite its files first.
- A map that has lost a child's row needs an override of that child, as after any reseed that it has forgotten.
