Replaced by [Exports yield](exports-yield.md) in its last section, which had no remedy, and by [A root that keeps only items](a-root-that-keeps-only-items.md) in how many roots writes need.

# The real night

The headline export read generated series, and the write figures came from 2 shards. So we wrote 30 million series for a whole day into 800 shards, on 200 cores, and exported them.
[Performance](figures-of-earlier-releases.md#the-real-night) has the last attempt's figures. Time ran 50 times as fast as Kestrel's, on a fiftieth of its series.

## Four attempts

| Attempt | Million samples a second | What stopped it |
|---|---|---|
| 8 roots, each with its senders on its own 8 cores | 27, falling to 23 | Those machines were full: 1.3 µs a sample in the root, and 0.55 in the senders. |
| Senders moved to the storage machines | 15 to 25 | Each root's ledger was full at about 870 requests. The rate was that number over the wait, and the wait doubled while the network lost packets. |
| 16 roots | 22 over the whole day | See below. This fleet then lost a machine during an export. |
| The same, with those faults mended and a period of 450 ms | 24.97 | The roots were restarted twice to try [periods](gathering-writes.md#pacing). Between such events it ran at about 26. |

We had sized the roots by CPU. What bounds them on 800 shards is memory times latency, since a request waits for the slowest of 734 shards, and so for the slowest machine.

## What only a whole day showed

- **The log filled the disks.** A store sealed when its memory was full, or after 50 minutes. With 37,000 series in 2 GiB and a day in half an hour, it never did: the logs took 9 bytes a sample, 15 GB a machine by noon.
  We saved that run by deleting a series that does not exist, twice, since a deletion seals. Each time all 2,400 nodes sealed at once, and writes nearly stopped for 25 s.
  A replica now asks for a seal at 64 to 128 MiB of unsealed log, each at its own point.
- **Writes fell by up to half once in every 64 minutes of data.** All series had begun together, so all folded their tails into chunks together. A series' first tail now has a length of its own.

Five machines and two hours of data had shown neither.

## The miss: exports and writes together

Writes cost the export 52% through one root and 122% through eight, against an aim of 20%, and they did not keep their own rate.

| Cores in use, of 200, from samples of a few seconds | |
|---|---|
| Storage nodes: in a profile, 61% applies samples, 8% seals, and 4% writes the log | 45 |
| Roots | 31 |
| Senders | 17 |
| The machines' tunnels, kernels and agents | about 40 |

Writes alone thus take two thirds of the cores, and the slowest machines had under one core idle. An export through eight roots runs as fast as its slowest input lets it, so it fills those machines.
Their leaders then answer in seconds, some are voted out, and every request waits for one of them: the median wait rose from 0.8 to 3 s. The day's last seal and merge fall in the same minutes.
With the day already merged, the other fleet's writes still fell to about 6 million, though that run also lost a machine.

We tried no remedy. Priority for applying over scanning inside a process would not be enough here, where 71 storage processes share four cores. The candidates are a limit on an export's rate,
which one root's link in effect was (writes kept 22 million), and scans that pause while their node's commits are late. A Kestrel node has a machine to itself and takes 32,000 samples a second, as these did,
so there writes should need under a twentieth of a core.
