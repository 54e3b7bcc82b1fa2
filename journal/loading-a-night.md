# Loading a night

**Decision:** the benchmark writes a replica's files directly, in the layout that the store's own merge rule gives, and its senders keep nothing for each series.

## The problem

The published night of 12 s came from nodes that held only the exported series. The first run on 1.5 billion stored series took 17 to 21 s, and read eight times what it sent.
Even that was too kind: it had one segment and a day in UTC. A real night finds yesterday in one segment and today in up to five, and its local midnight cuts the first and the last.
Half a node that was written that way read 36 times what it sent.

So the layout decides the figure, and the benchmark has to reproduce it. Sending it is out of reach: two days of 1.5 billion series are 4.3 trillion samples.
The senders also kept 600 bytes for each series, which would be 900 GB.

## Options

| How to get the data | Cost | Layout |
|---|---|---|
| Remote write, 15 or 60 minutes at a time, as `night` did | Every sample passes a root, three logs and several merges | Too few seals, since a run of samples is cheaper to replay than as many live ones |
| Write one table and one segment | 24 core-seconds for a full replica with four hours | Wrong, as above |
| Write each seal's segment, and let the store merge | 128 segments with a row for each series, and then their merges (calculated, not built) | Right |
| **Play the merges through on empty outlines, and write only what is left** | 11 core-seconds for a million series, with two hours a day for the 98% | Right |

`Store.Fill` calls the same `similar` as the scheduler, so a change to that rule changes the benchmark with it. Tables are small after the first, so those are really written for each seal, and the store's jobs merge them.
Series get their numbers in the order in which the senders would begin them, which is scattered over the keys.

`TestFillLeavesTheFilesOfLiveWrites` writes a small store minute by minute for two days, on a simulated clock, and lets it seal and merge by itself. A filled store must have the same tables and segments, to the byte in size.
What the test does not show is when a full shard seals. That is calculated from the bound on a memtable's replay.

## Traps

- **An old date melts the layout.** A store takes any day before the clock's as ended, and merges it two minutes after its start. So the data is of today, and the senders run ahead of the clock.
- **Loaded data must lie before the log.** At first the store was filled at index 0. A replica with an empty disk then applied the whole log, took itself to have caught up, and gave new series the numbers of loaded ones.
  A rehearsal that replaced a machine found that, by a wrong trailer. The log now begins after a snapshot, as it does after a migration.
- **Each start begins a scrub,** which reads the whole store at 8 MiB a second. The first run at full size read 861 GB in the night beside it, and 533 to 601 afterwards. The benchmark waits for it.
- **Thin shards would seal by age,** every 50 minutes, and so have another layout than a full one. They are given a full shard's seals.
- **Replicas on one machine must not share files by hard links,** though they are equal. They would share the page cache too, and the witness would read nothing.

## Small disks

Sixteen full replicas do not fit a disk of 28 GB, so the other 98% can get only a share of each segment. Every segment still has a row for every series, so the pages that a night must read are as many as on a full node.
The exported chunks lie closer together, though. Where they come within a page of each other, a thinned node reads less than a full one would.

## Senders

A request is now a range of places in a fixed permutation of the series, and is computed when it is due. Encoding costs 590 ns a sample: 210 for the value, 180 for Snappy and 130 for the labels.
That is 15 cores for 25 million samples a second, in place of 900 GB. Where the senders share cores with the cluster, both sides of a comparison must use the same `sluice-bench`.

Percentiles do not add up, so each sender logs a histogram for each second, in steps of 2%, by the second in which the requests were due.
