# Ranges only where they pay

**Decision:** with `--parallel`, an export begins as one request. After a second, if it is waiting for the servers and most is still to come, it tries a second lane. The others start only if the first has kept its rate.

## The problem

In a comparison with VictoriaMetrics, `--parallel 9` made a scattered 2% of 500,000 series take 0.26 s, against 0.069 s for one request. A user who puts that flag into a script cannot know each export's size.

The survey came first: two or three queries of its own, 15 to 60 ms. Then each range opened a tree, and a scan on two replicas of each shard. Each also began a file, its encoders and a checkpoint.

## Options

| Option | Verdict |
|---|---|
| Survey, and use fewer ranges for a small result | The survey alone is a quarter of the 2% export, and as long as that of one device. |
| Survey beside the first request, from the start | Hides its time, but not its CPU, where cores are the limit. |
| Stop the request at a checkpoint, survey, and start all ranges | Pauses for the survey, and ends a file early. |
| **Go on during the survey, and then shorten the first range** | Chosen. An export under a second pays nothing, and the first lane keeps its file. |

The first lane's stream is closed and opened again at its cursor, with an earlier end, as after a broken connection. So, as there, its first response has no trailer. Its frames, their order and each piece's sums are still checked.

A PromQL query is cut at once, since ranges also bound the groups that a server must hold. `--split-after 0` does the same for selectors, which tests with little data need.

## Figures

Two shards with 500,000 series, a root and the client, on four cores of a busy machine. Seconds for a day, as medians of seven runs in turn, with `--parallel 1` and `9`. The two builds ran some minutes apart, so compare only within a cell.

| Series | Verified only: before | After | Parquet: before | After |
|---|---|---|---|---|
| One device | 0.017, 0.036 | 0.020, 0.021 | 0.033, 0.089 | 0.031, 0.028 |
| One region of the 2% | 0.053, 0.088 | 0.056, 0.051 | 0.082, 0.129 | 0.091, 0.086 |
| 2% | 0.155, 0.202 | 0.095, 0.092 | 0.224, 0.330 | 0.266, 0.230 |
| 20% | 0.299, 0.413 | 0.335, 0.332 | 0.524, 0.747 | 0.641, 0.630 |
| All | 0.822, 0.929 | 0.973, 1.108 | | |

## Large exports can lose too

We had thought that time alone settles it. But 5.8 million short series from 120 shards, with all query servers and the client on four cores, took 4.3 to 5.6 s as one request, and 6.7 to 9.7 s once they were cut into nine.
Each input of each range is nine times as slow, so its window and its frames are smaller, and storage's CPU doubles.

So the last range now runs first, as a trial. The total rate would be a poor judge, since metrics differ by 30 times in their bytes. The first lane's own rate, before and beside the trial, is of neighbouring series.
If it keeps 0.6 of that, the other ranges start. It is judged again at each frame until the trial ends, so a long export does not lose its ranges to one bad second.

| Four runs each, in turn, on a very busy machine | Seconds | Storage's CPU-s |
|---|---|---|
| One request | 5.2 to 5.6 | 14 to 16 |
| Nine ranges from the start | 6.6 to 7.3 | 30 to 31 |
| With the trial | 5.8, 6.0, 6.5, 8.4 | 20, 20, 23, 33 |

By its CPU, the last of those was misjudged. The others paid for the survey, the trial and opening the first lane again. So an export of a few seconds whose cores are the limit can still be a tenth or two slower than one request.

## What it costs

A large export that gains from its ranges gets them about two seconds late.
