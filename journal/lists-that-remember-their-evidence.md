# Lists that remember their evidence

## The problem

Grafana fills a dashboard's variables from lists of label values. Beside VictoriaMetrics 1.159, release fd531f7c listed 25,000 devices at 0.002 of its rate, and 13 metric names at 0.04.
Part of that was [a bug](bugs/a-parked-list-of-labels-began-again.md). Without it, the devices still took 540 ms of CPU, where VictoriaMetrics's cluster took 190.

That system lists what its index has for the whole days around a range. We list a value only if it has a sample in the range, and two replicas of each shard must agree.
So four replicas each looked at 25,000 series. If the range lay inside a day's chunk, they also read and decoded that chunk.

The floor is to send and merge 100,000 names, at about 100 ns each: 10 ms.

## Options

| Option | For | Against | |
|---|---|---|---|
| Round the range to days, or skip the check | Cheapest | It lists values that have no sample, or only deleted ones. | Not built |
| Cache answers until a day of the range changes, as tallies do | Simple | Grafana's range ends now. Every live write would void the answer, and no two ranges are equal. | Not built |
| Postings for each day | No memory, and fast when cold | Each seal and merge would write them, and a part of a day still needs the check. | Not built |
| **A fragment's longest gap in its row** | No chunk is read, also when cold or for `/series` | One byte for each fragment. Older segments and stubs lack it. | Built |
| **An inventory:** the values, each with evidence of its samples | Serves any range, beside live writes | Memory, and an argument | Built |

## Why an inventory is exact

It keeps only facts that a write cannot undo. One is that the series with certain numbers have no other values. The other is *evidence*: a value has samples at two times, and none between lie further apart than some gap.
It never says that a value has no sample. So each list looks again at newer series, and at the values whose evidence does not show its range. An edit or a mend voids all of it.

## What each part gains

CPU for one list, in ms, on four cores of a busy machine: 2 shards, 500,000 series, six hours that end at a random time of one day.

| | 25,000 devices | 3,125 feeders | 13 metrics | One region's feeders |
|---|---|---|---|---|
| Without the bug | 542 | 105 | 2.2 | 9.3 |
| With gaps in rows, and [cached pages](what-a-small-query-costs.md) | 214 | 43 | 1.2 | 4.3 |
| With inventories too | 32 | 4.4 | 0.38 | 0.76 |

That is three times the floor. We did not profile the rest. A name travels as a record with a header of 40 bytes, through the same pump and merge as samples.

## What went wrong

- **Evidence at first came from one fragment, and each new one replaced it.** On the merged day that we tuned on, one fragment is the whole day. On a day in five segments, as live writes leave it,
  users of different hours kept replacing each other's evidence, and the feeders took 23 to 34 ms, against 44 to 70 without any inventory. Evidence is now joined if the gap between fits the range.
  On that layout with 50,000 series, the inventory then takes the list from 7.4 ms to 1.4.
- **Evidence reached beyond what its reader knew.** See [the bug](bugs/a-list-showed-a-value-whose-samples-were-deleted.md).

## From a cold disk

After a restart, one user's first list of 6,000 devices, 750 feeders and 13 metrics ran at 0.61, 0.54 and 0.43 of the speed of VictoriaMetrics's cluster. That reads only its index, and we also read the keys and the segments' pages.

| Attempt | Devices | Feeders | Metrics |
|---|---|---|---|
| Before, on another layout; medians of five | 0.69 | 0.43 | 0.36 |
| No looking ahead in a list of metrics, where one series stands for thousands; and postings fetched ahead once reads are slow | 0.53 | 0.68 | 1.06 |
| Postings always fetched ahead. Not kept. | 0.66 | 0.55 | |

Single runs vary by a third, so only the gain for metrics is sure, and a last run gave 0.75 there. We did not find out how the rest divides between waiting for the disk and a new process's page faults.

## What it costs

A value without samples in the range is still looked up in all its series, by every list. Such values now also take room in a pass, so a table with many ended series needs more passes. We have not timed that.
A shard that gets a correction every few seconds gains little from inventories.
