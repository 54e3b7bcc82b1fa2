# Import sorts before it sends

The first import read a file twice: once to check each row, and once to send. That can't see two values for one time, so such a file was half saved: in a file of 3,000,001 rows with the clash
near the top, it stopped after saving 58,367. It also could not settle the hour that repeats in autumn, and a bad row in a pipe left the rows before it saved.

| Option | Why not, or why |
|---|---|
| Remember each series' last time | No disk. But memory grows with the series, and it proves nothing for a file that isn't in order of time, which many real ones aren't. It would need one of the others behind it. Not built. |
| A hash set or Bloom filter of series and time | Bytes of memory for each sample, and a filter's hits need another pass to name the lines. Not built. |
| **An external sort by series, time and line** | About 11 bytes of temporary disk a sample. Clashes become neighbours, a series' repeated hour lies together, and the text is parsed once. |

The sort gathers a million samples, orders them by counting, and writes a run. The runs are merged twice, to check and to send. Pipes get the same promise as files,
and the cluster gets long runs of one series even from a table that is ordered by time. Runs of two million samples peaked at 350 to 390 MB, and runs of one million at 220 to 240 MB.
The peak was 206 MB for 0.44 GB of CSV and 216 MB for 10 GB. There is one level of merging, at about 20 KB a run, so each billion samples add 20 MB.

Exports skip the sort, since they are in order and can be hundreds of gigabytes. They need it only if a changed label can join two series, which the checking pass sees
without remembering anything: it can happen only if that label differs between two neighbours.

## Reading once, on all cores

Any cell may settle the decimal mark or the order of dates, which seemed to force one core. Now each block is parsed with what was known when it was read, and again if the blocks
before it taught something else. Only if no block in memory settles the question is the file opened a second time, and read until one cell does.

Five million samples into four shards on one machine of 32 cores, three alternating runs each:

| | Before | After |
|---|---|---|
| CSV by series | 36.3 to 39.0 s | 1.45 to 1.50 s |
| CSV by time | 45.8 to 50.5 s | 1.68 to 1.82 s |
| CSV of 100 rows | 28 to 29 ms | 28 to 31 ms |
| A Parquet export | 0.39 to 0.44 s | 0.54 to 0.61 s |

The gain is not only cores: the CPU time fell from 45 s to 7 s. The old reader put `2027-01-03 10:00:00` through a regular expression for every row, twice.
In a table ordered by time, making keys was then half of the mapping's work, and a bounded cache of them took ten million rows from 25 s of CPU to 17 s (one run each, on a busy machine).

The export got slower. Its checking pass now looks at every key, on one core, so that a generated series in the middle can't stop an import halfway. Before, all cores verified it.

## The repeated hour

I first meant to keep a flag for each series, "the clocks have stepped back". That fails for files with the newest row first, which utilities often give, and for files sorted by local time.
After the sort, the hour's rows and both their neighbours are at hand with their lines, so direction and step can be read off, and anything else refused. Empty cells keep their place there,
since otherwise a gap in the first of the two hours would move the second's reading an hour back.
