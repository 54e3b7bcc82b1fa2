# Half lines, even seals and a quicker replay

Its open question about long waits is answered in [A follower that seals](a-follower-that-seals.md).

**Problem.** [A series fitted into 300 bytes](a-series-in-300-bytes.md), but such a node held writes for 6 to 9 s during a burst, and got eight times dearer a little below that size.
Nobody had restarted a shard of 20 million series with a full memtable, or run a machine's whole load. Late samples cost 0.77 of the last release's CPU.

The figures are from `scripts/bench-density`, with the generated fleet, 3% churn, 100 senders and no TLS. CPU is that of all servers, and every run ends with an exact trailer.
*The release* is 94bc2de8, and *before* is b2b2e761. Unless a table says otherwise, the machine had 32 virtual AMD EPYC cores and other heavy work, which moves CPU times by a third.

## Two thirds of a machine

One of 24 machines holds 187 million series as copies. That run was stopped at 14 million series a shard, since it would have needed about 46 GB of disk and had 35.
We ran two shards of 20.8 million in three copies instead, with 300 bytes each, on 12 cores. It had **nine minutes of samples and no stored day**, so no full memtable was sealed. This is one run, of the code before.

| Phase | Result | Cores busy | Limit, and how we counted it |
|---|---|---|---|
| 41.7 million new series | 204 s; 56 µs each; worst write 3.2 s | 11 | 8 µs: eight cache misses, a sort and 90 bytes of table, in each copy |
| Five minutes at the real 694,000 samples a second | Worst write 0.8 s | 3.1 once the merges of new series had ended, or 4.5 µs a sample | 0.3 µs, as counted in the earlier entry |
| Four more, beside 98 exports of 2%, with a leader killed | Writes: p99 38 ms, worst 0.5 s. Exports: median 2.4 s, slowest 5.2. The killed node was ready after 10 s. | 6 | |

No node passed 81% of its cap. At the real rate a sample costs twice what it does in a burst, because each round carries one request, and pays for its own syncs and wake-ups:

| Server | µs a sample of its own | Where |
|---|---|---|
| Root | 1.1 | Reading and splitting requests 39%, the record of confirmed writes 13%, Go's scheduler 12% |
| Leader | 1.8 | The log's loop 28%, finding and comparing series 21%, sending 11%, applying 10%, the scheduler 10% |
| Each follower | 0.8 | The log's loop 38%, applying 16%, the scheduler 13% |

So a whole machine's writes take about 5 of its 32 cores. Memory and disk size the fleet, and we left the rounds alone.

## Why writes stopped

We dumped a node's goroutines whenever its applied index stood still. Each time, applying waited for a seal. There were four causes.

| Cause | Change |
|---|---|
| Room opened evenly with the seal's progress, but was taken in lumps: the whole index at the first write, and lines by doubling. One lump was a third of the slack. | The pace counts the bytes in use, and sets the index aside at the start. |
| The slack held first samples for only a quarter of the series, about two requests for each sender. So a request waited for half a seal. | A series' first samples take **half a line**: 32 bytes, which hold about eight readings. Two halves share a line's place, and a tail that outgrows its half moves out. |
| A seal of 2 million series had one core, for 4 s. | Smaller batches let a seal take a core for each 130,000 series. |
| Nothing reported progress while a seal raised the bounds on newest times, sorted new keys, or indexed a table. | The bounds are raised beside the seal, the next seal's keys are sorted during this one, and indexing counts. |

We measured these only together, on 2 million series in 300 bytes each and six cores, in three turns. The second turn of the new code and the third of the old had the busiest machine.

| | Before | Now |
|---|---|---|
| Worst write in a burst of 45 minutes, s | 3.2, 4.7, 6.8 | 1.6, **3.4**, 1.8 |
| The same beside exports, s | 3.5, 3.2, 5.9 | 0.5, 0.4, 0.2 |
| Worst write of new series, s | 3.0, 2.9, 4.4 | 2.4, 2.6, 2.4 |
| µs a live sample | 1.8, 1.8, 2.4 | 1.9, 2.4, 1.8 |
| Export of 2% beside writes, median s | 2.8, 2.2, 5.8 | 2.0, 5.1, 2.6 |
| The same afterwards, s | 1.7, 1.3, 3.8 | 0.8, 2.6, 0.9 |

The row beside exports flatters the new code, whose eight minutes may have held no seal. No leader moved.

Half lines also turn the cliff into a slope. These are single runs of 2 million series, for 8 to 28 minutes:

| Bytes of cap a series | 250 | 225 | 200 |
|---|---|---|---|
| µs a live sample | 2.2 | 3.5 | 6.4, in place of 17 |
| Worst write in a burst, on crowded cores, s | 4.1 | 4.9 | 5.2 |

**Page cache.** Go let garbage fill the cap up to its memory limit, although a heap of memtables has no pointers and costs a collection next to nothing.
Once its heap passes half the cap, a storage node now allows a sixteenth of the cap as garbage. Its peak fell from 83% of the cap to about 70%.
With a million series in 1 GiB, an export of 2% beside writes takes 0.59, 0.45 and 0.42 s, where the release takes 0.71, 0.86 and 0.67. On tight nodes the gain is within the noise.
We did not move the memtables out of Go's heap, since a scan that outlived one would then crash the node.

## Replay

Killed with about 13 minutes in its memtable, a replica of 20 million series took **48 s** to be ready. Each of eight workers decoded every command, which was 40% of the CPU, and one goroutine added every sample that needed a new line.
Now each worker decodes a part of the commands and deals the samples out by series. Then each adds a share of the series, with a stock of lines that it was given beforehand.

Three runs of one shard of 20 million in 300 bytes each, on a machine of 32 cores that ran nothing else:

| | Runs |
|---|---|
| Worst write of new series, s | 2.0, 1.7, 2.3 |
| Minutes in the killed follower's memtable | 15, 18, 14 |
| Ready again after, s | 15.1, 14.2, 12.5 |
| Worst write from a clean restart of all nodes until that kill's minute had been sent, s | **8.5, 10.5**, 1.1 |

**Those memtables were not full.** The script kills a follower when it begins a segment, and that came early, for a reason that we have not found; a full one has about 27 minutes.
A shard of 6 million on six cores did fill its memtable, with 25 minutes, and was ready after 17.7 s in one run. Of those, 5 were spent waiting for the seal.
Nor have we found why writes waited so long in two runs. Two runs on 12 cores, without the clean restart, had 1.0 and 0.7 s through a seal and a kill.

`BenchmarkReplay` takes 51 ns a sample on six cores, for 150 ns of CPU. The workers meet twice for each 2 MiB of the log, and wait for one another there.

## Late samples

One minute that was held back for an hour, with 2 million series in 2 GiB, in three turns: the release takes 10.9, 10.7 and 9.5 µs a sample, and the new code **3.5, 4.0 and 4.4**. Its worst write there is longer, at 1.5 s in place of 0.7 to 1.2.
The steps below are single runs with a million series.

- **The wrong gap.** A segment's index has each series' longest silence. A seal leaves nearly every series silent for a minute or two at the segment's end, and that hid a missing minute in two series of five. A hole between samples now comes first. With the next change, this took a late sample from 11.2 to 7.6 µs.
- **A line split into five.** A sample from before a tail went into its first line, which was halved until it fitted. It now gets a line of its own.
- **Waiting for the index.** Other writes read the disk for as long as one built the index. They now wait for up to 2 s: from 7.6 to 5.2 µs. An earlier attempt at this had shown no gain, because the index then missed.

## Eight hours in one batch

We gained nothing here. With 2 million series, the release takes 0.25, 0.21 and 0.22 µs a sample, and the new code 0.13, 0.14 and 0.15. But that is a merge which has not come due yet: the memtable is larger, so there are fewer segments, and an export of them took 2.2 s in place of 0.5 to 1.1.
With a million series both merge: the release takes 0.20, 0.21 and 0.15, and the new code 0.22, 0.24 and 0.22. A profile of 232 million samples has no large part to remove:

| Part | CPU-seconds of 45 |
|---|---|
| Root: Snappy, the protocol and encoding | 8.4 |
| Root: HTTP, links and the rest | 6.2 |
| Three replicas: merging; applying; sealing; the log | 4.8; 5.4; 5; 3 |
| Leader: checking and comparing | 2.2 |
| Replicas: links, garbage and the scheduler | 10 |

The needless work that we could name, such as decoding a run three times in the leader, adds up to about an eighth.

## Meters that report every 15 minutes

We stored 720 days of ETT's 14 columns as 10,080 series of one day. The release takes **2.17** bytes a reading in segments, whether the day comes whole, in thirds or live. An earlier count had 2.89, which we could not repeat; the table of series adds 0.55.
The encoder tried no table of values on fewer than 256 samples. It now tries one on 48, if the chunk spans most of a day and so will never grow. That gives **1.92**, with no new format. Encoding such a chunk takes about twice as long. We tuned on this data, and had no other.

| Design | Bytes a reading |
|---|---|
| Tables of up to half, two thirds, or nine tenths as many entries as samples | 1.98, **1.92**, 1.91 |
| A new chunk version that stores multiples of the sensor's step. This is a model, in which undoing the gateway's rounding costs nothing. | 1.35 |

Of those 1.35, the row and the header take 0.56. The new version would have to reach clients, backups and the archive, for a gain only on sensors whose step is not round, so we did not build it.

## What stands in the way

- **New series.** One goroutine writes a seal's table, at about 5 µs a series, half of that for postings. So a shard takes 170,000 a second, and 100 senders with 2,000 each wait over a second on average.
- **The seal of a large shard** lists its series on one core and writes them on another, at 0.3 and 0.2 µs each. A replica that comes back to a full memtable must wait for part of that.
- **Below 225 bytes a series**, a shard of 2 million has no room for a half line each. Its fixed needs are 60 bytes a series, and the cache of numbers 30.
- **A list of 100 values among 300,000 ended ones** takes 69 to 98 ms, which is 1.8 to 2.9 times as long as their series; the release takes 720 to 870 ms. We changed nothing. Giving up on the postings sooner would slow lists of live series, unless the store knew how many series a range has.
