# The worker's half of the night

**Problem.** Once storage reads only the export, the workers set the night's time. One spent 10 to 13.5 ns a sample against a floor of 4, idled at both ends of each task, and wrote 1.9 bytes a sample against an entropy of 1.3.
The aims were 7 ns, 1.3 times the links' time, and fewer bytes. **The second is met on one emulated machine. The first is missed, and bytes fell only for real readings.**

*The rig* is 800 shards of generated series with TLS on one machine, and one worker on four threads of its own. It exports 1.5 million series to the benchmark's sink, which is one machine's share of the full night.
Every trailer was checked. Unless it says otherwise, the machine is a crowded Zen 5, where the same run differs by 15%; stages are then read from a profile, beside the stages that did not change.

## CPU

| Stage, ns a sample | Before | After | What is left |
|---|---|---|---|
| Decode and encode | 4.8 | 4.4 | Alone on a core it takes 3.1. No function has over a tenth. |
| Confirm and merge | 1.9 | 1.1 | It includes a later change to the tree's comparisons. |
| Receive and decrypt | 1.15 | 1.2 | Go's AES-GCM takes 0.45, and does not use VAES. |
| Upload | 0.9 | 0.85 | On loopback the sender also pays for the receiver's TCP. |
| Three copies, and the CRC | 0.9 | 0.9 | Into the result's frames, the batch and the part. |
| Grants, and the scheduler | 0.75 | 0.8 | Mostly the waking of other processes, which a fleet pays elsewhere. |
| Trailer and tally | 0.3 | 0.3 | Half is only for generated series. |

| The whole process, ns a sample, in turn, from the second night | Before | After |
|---|---|---|
| Zen 5 | 9.8, 9.6, 11.9 | 9.2, 9.1, 9.3 |
| The same, with AVX-512 turned off | 13.7, 12.3 | 11.1, 11.1 |
| An EPYC that ran only the rig, and by its times has no AVX-512; before is fd531f7c | 15.2, 13.8, 14.4, 14.0, 15.2, 13.3 | **16.6,** 13.1, 13.4, 14.2, 11.4, 11.6 |

A first night costs about 1 ns more, for handshakes and a fresh heap. The floor of 4 had 0.1 for wake-ups and nothing for the merge, and 1.5 for an encoder that searches nothing.

| Change | Gain by itself |
|---|---|
| A quorum yields up to 16 agreed pieces at once, and the loser tree prefetches a record that reaches its top. Among 800 shards, each series had missed the cache about ten times, for the quorum, its inputs and their frames. | The merge: 1.9 ns to 0.9, in a run with huge pages |
| AVX2 for unpacking lines, deltas and Rice codes, and for times | Encoding without AVX-512: the mix 4.67 ns to 4.35, and three real sets 5.0 to 5.6 to 4.4 to 5.0 |
| A series' jitter is one block of Parquet, not twelve | 0.010 bytes, and timestamps 0.70 ns to 0.52 |

| Tried | Result |
|---|---|
| Huge pages, by collapsing a running worker's heap from outside | 9.6 ns became 8.7 and 9.4; on the machine without AVX-512, one of three runs gained. Not built: the kernel may fill pages that Go has released, and the memory budget is a promise. |
| No matches in counters' creeping bytes | 0.7 to 0.8 ns less, and 7% more bytes. Those cost a store 2 ns, and stay for years. |
| Plain HTTP written 256 KiB at a time, not 32 (commit "Send parts without TLS in larger writes") | The upload took 0.84 ns against 0.88: noise. |
| Eight look-ups in the dictionary for each branch, not four | 3.40 to 3.27 with AVX-512, and 4.52 to 4.78 without: noise. |

## Idle phases and the tail

A task needs only the link until it has a frame of every shard, which is 100 MB, and only cores for its last 100 MB. So it now says when half of its shards are on their last frame, and the driver starts the machine's next task then.
A task takes most of a server's memory, so the successor goes to a second server there. [Two tasks all the time](a-bound-on-the-bytes-in-flight.md#wrong-guesses) had doubled the ranges; this adds none.

| The rig with two workers on the four threads, seconds | One after the other | Overlapping |
|---|---|---|
| Loopback held to 6 Gbit/s, at which the bytes need about 11 s (calculated) | 14.4, 14.0, 14.2, 13.6 | 13.0, 12.4, 12.7, 12.5 |
| The same, on the first night, when the second worker dials its links | 14.6, 13.9 | 14.6, 13.6 |
| No AVX-512, and cores are the limit | 9.1, 9.3, 7.9 | 8.7, 8.7, 7.4 |
| The same, held to 10 Gbit/s | 10.1, 9.8, 9.6 | **11.3, 9.8, 10.3** |

We did not find out why the last row lost. Its host was busy, most of all in the first run.

A slow attempt was judged by its mean rate, which hides for seconds that a worker has slowed down. It is now judged by its last two.
`tail_test.go` plays the real schedule on 20 machines, with 0.4 s for each start. These are the means and the worst of 20 nights, over the floor:

| Rounds | Equal machines | Half at half speed | One at half | One falls to a third | One falls to a thirtieth |
|---|---|---|---|---|---|
| 6, 5, 3, 2, as before | 1.24, 1.27 | 1.26, 1.29 | 1.28, 1.40 | 1.33, 1.46 | 1.33, 1.55 |
| With the present rate | the same | the same | the same | the same | 1.28, 1.33 |
| **And overlapping** | 1.10, 1.12 | 1.16, 1.20 | 1.16, 1.32 | 1.18, 1.28 | 1.14, 1.22 |
| 9, 7 | 1.16, 1.22 | 1.53, 1.57 | 1.34, 1.43 | 1.41, 1.65 | 1.40, 1.52 |
| 8, 5, 3 | 1.13, 1.15 | 1.16, 1.21 | 1.20, 1.29 | 1.27, 1.51 | 1.19, 1.28 |
| 7, 5, 3, 1 | 1.08, 1.11 | 1.14, 1.20 | 1.15, 1.22 | 1.25, 1.48 | 1.15, 1.29 |
| 6, 4, 3, 2, 1 | 1.07, 1.08 | 1.11, 1.13 | 1.13, 1.19 | 1.14, 1.30 | 1.10, 1.22 |

Five rounds gain 3% here, but the model leaves out that they cost every shard a quarter more scans. So the rounds stayed.
Splitting a running task was not built. Its windows hold 400 MB, half a range, so most of what another worker could take has been fetched already.

## Bytes

Of the mix's 1.94 bytes, values had 1.68, times 0.24, and labels and ids 0.02. Gauges lie within 0.05 bytes of the entropy of their row group's values. The rest of the way needs a series' past, which Parquet cannot express for floats.
These are bytes of indices a row, from a model in Python. The real sets are ETT's transformers, NAB's processor loads and SKAB's pump, [varied](parquet-near-its-entropy.md#real-readings) to 640 series a column.

| | Mix's gauges | ETT | NAB | SKAB | ns a row |
|---|---|---|---|---|---|
| Ranked and packed, as before | 1.31 | 1.37 | 1.51 | 1.37 | |
| Sorted, 16 bits, the library's zstd at level 3 | 1.43 | 1.19 | 1.17 | 0.87 | 12 to 17 |
| The same at level 19 | 1.27 | 1.01 | 0.99 | 0.70 | 600 |
| Plain values at level 19 | 1.60 | 1.28 | 1.27 | 0.92 | |
| **A band:** two bytes that both rise with the value, and a code for each few hundred rows | 1.23 | 1.24 | 1.02 | 0.92 | |

We built the band. Whole files of NAB fell from 1.59 bytes to 1.23, and of SKAB from 2.44 to 2.18. But encoding went from 4.7 ns to 16.6 and 11.1, where we had guessed 8, and DuckDB's sum of NAB from 7.4 ns to 10.8.
That is a real trade, so it has two conditions. The task must have waited for its uploads for half of its time. And a trial on 16,000 rows must save an eighth, which the mix and ETT do not; the trial costs them 0.3 and 2 ns.
With MinIO behind 200 Mbit/s, 250,000 slowly rising series took 466 MiB in place of 507. Smoothed generated gauges gained nothing.

## The lake

The default cluster and MinIO ran on four threads, with 300,000 generated series. These are means of 13 runs in turn, or medians of 7 for the table.

| Aim | Before, on 32 threads | Now |
|---|---|---|
| `--series-out` in a bucket, 5% | 16% | 5.1% |
| `--series-out` to a folder in memory, 5% | 5% on a disk | −1%, which is noise; its code is unchanged |
| `--table` in a bucket | 54%, and 23% more bytes | **41%,** and 17% more bytes |
| A stepped `--if-changed`, 5% | 27% with one core a replica, and 15% with eight | **7%** |

**The list.** A worker reads the labels back from each row group that it writes, for 0.67 µs a series, and the driver's polls fetch the list's blocks. The client uploads those while the export runs, and completes
the upload once the published manifest has just those files. Otherwise it reads the files as before, so no rule about a crash or a second job has changed.

| Other ways | Why not |
|---|---|
| Each worker uploads a file of the list | Many files cannot be replaced in one step, and a join would then count rows twice. |
| Each worker uploads a part of one file | Parts need 5 MiB, R2 wants them equal, and Ceph wants all that were sent. |
| The export's own Snappy pages become the list's | No CPU, but 35 bytes a series, which a feeder's thirtieth has no room for. |
| Our own matcher for the list's labels | Built: as slow as the library, and a tenth larger. |

A file's footer is now held encoded, in a tenth of the memory. With small row groups or short series, it had ended a task after a few thousand row groups, and the next one fetched all the windows again.

**The table.** In microseconds, a gap of five minutes passes fastparquet's 28 bits, and made a series' whole day plain. Ending the page there took the bytes from 22% more to 17%.
The rest is jitter, which takes 18 bits in place of 8. In three whole bytes with zstd it took 2.26 bytes at level 1, which is no less, and 1.60 at level 19, for 370 ns. Most of the time is the store's copy.
Only a table that names the files of `--out` would save that, and a refresh deletes those.

**The stepped tally** now reads excerpts. For 40,000 of 2 million stored series it took a median of 1.365 s against 1.273, over about 24 turns. It cannot run beside the export:
a write that lands after the export has read a series, and before the tally does, would never be noticed.
