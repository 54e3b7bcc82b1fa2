# Copies that yield

**Problem.** A full node is 495 GB, so a copy runs for over an hour beside live writes, and often beside the night. It asked for 2 MiB, wrote that, and asked again. On shaped links, the median write then took 80 ms in place of 7,
since it waited behind those batches. On shaped disks the copy had half of their rate, since source, link and receiver took turns. And all copies came from the leaders, so three could share one machine while its neighbour was idle.

## Choices

| Question | Choice | Why not the others |
|---|---|---|
| How much is in flight | Four parts, whose size grows while a call takes under 1.5 times the quickest plus 2 ms. They are fetched up to 4 MiB ahead of the disk. [Jitter has changed that.](#jitter-and-disks-at-their-limit) | A fixed rate needs a setting for each fleet. A whole batch is 17 ms of a gigabit link. Growing by half at first overshot to 12 ms in the model, and growing by an eighth to 4.7; a sixteenth gives 3.4. |
| What a night gets | The source lends for 50 ms, and rests for the time of four times the bytes that its machine's large scans have read, up to 19 times as long. | Delay alone leaves a night half of the link. Yielding to any export would let one slow reader stall a copy for hours. With at most 9 rests, the night took 16% longer in one run of two. |
| What counts as read | A digest counts as the samples that it stands for. | At first it did not. The reader then took its data from the other replica, the source never yielded, and the night took 39 s in place of 27. |
| Who lends | The planner names the voter whose machine lends nothing, or waits. | Two copies on one link both end when the second of two in turn would. A learner first began with whichever peer had answered, so it now waits for its source. |
| The disks | The source announces 256 KiB ahead, and the receiver syncs each MiB. | This kernel reads 8 MiB ahead by itself, and the log's syncs wait behind that. |

A copy that its shard waits for yields to nothing.

## Figures

Nine machines in network namespaces on 4 cores, with nine shards of 75 MB and nine spares. Links had 80 Mbit/s each way, one queue and CUBIC; the data was on tmpfs. Four writers sent 70 requests a second in all, and a deletion came every 2 s.
One machine fell silent, and later another, whose copies ran beside an export of 417 million samples. Every checksum and count was right. Each column is one run.

| | Before | Now |
|---|---|---|
| The three copies, as shares of a link | 101%, 51%, 51% | 97% each, two at once |
| Writes beside the dead machine: median and 99th percentile, ms | 7, 32 | 13, 67 |
| The same during the copies | 80, 141 | 15, 65 |
| The night beside the dead machines, s | 25.0 | 24.8 |
| The same during the copies | 24.0 | 25.8 |
| Writes during that night, without and with copies: 99th percentile | 65, 205 | 99, 90 |
| Longest write, s | 1.6 | 0.6 |
| From the end of a copy until its learner votes, s | 2 to 4 | under 1 |

The 99th percentile without a copy is set by the deletions, and varied from 25 to 67 ms between runs. Until a learner fetched the log in eighths of a batch, the copies raised it from 36 to 57.
A later run, on a commit whose nights were slower on these links, gave 34 and 36 ms, and nights of 30.3 and 34.9 s.
The night lost nothing in the run before, since all three copies happened to leave the machine that served only digests. In another run on 60 Mbit/s it took 41 s in place of 27.

With each machine's disk throttled to 10 MB/s, all on one busy device and file system:

| | Before | With parts in flight | And short bursts |
|---|---|---|---|
| Shares of the disk | 43 to 58% | 83 to 87% | 96 to 97% |
| Writes' 99th percentile, without and with copies, ms | 48, 2,853 | 138, 1,614 | 72, 681 |

So where the disk was the limit, writes still waited far over 1.5 times as long.

## Jitter, and disks at their limit

On a fleet of 15 storage machines, copies then made 80 MB/s where plain TCP made 300. Its round trips were 1 to 2 ms, with much jitter. Under jitter nearly every call is slower than the quickest, so the window shrinks with no queue at all.

The rig had five machines in namespaces on a very busy host, links of 300 MB/s, two copies of 405 MB, and 110 writes a second. A proxy delayed each direction by 0.5 ms, plus a random 2 ms on average. Each row is one run, unless it gives a range.

| Window | MB/s under jitter |
|---|---|
| Against the quickest call | 6 to 10 |
| The same, with no proxy, but each process stopped for a tenth of the time | 240. So stalls were the wrong guess. |
| It shrinks only after 32 slow calls in a row | 130 |
| Or after 250 ms of them ("Shrink a copy's window only when no call is quick") | 160 |
| That, with 6 MiB in flight in place of 2 | 105: a large part is never quick |
| Against the median of 64 tiny calls, measured every 10 s, with eight calls in flight | 175, which is all that 2 MiB allow |
| **That, with 6 MiB** | **150 to 250** in four runs, with the writes' 99th percentile at most 1.25 times as high |

So under this jitter a copy of 2 s gets 51 to 84% of the link. Its first 0.3 s or so go into the probe and the growth, by calculation, and the busier the host, the less it gets: calls then queue for cores, and the window yields to that too.
With the whole rig on 4 cores and no jitter, old and new both make about 160 MB/s. A quarter of that processor time is waking threads, and an eighth garbage collection.
With free cores and no jitter a copy has 85 to 99% of the link. It then adds 4 ms to a write, as before, which doubles a 99th percentile of 6 ms. An allowance of 0.75 ms in place of 2 won back 1 ms, and was not kept.

For disks, each machine had its own ext4 on a loop device, with writes throttled to 10 MB/s. The learner shared that with two voters. Reads had 40 MB/s, since the scrubs alone take 16.

| | Share of the disk | Writes' median, ms | 99th percentile, ms |
|---|---|---|---|
| No copy | | 3 to 7 | 5 to 18 |
| Before, three runs | 101% | 189 to 253 | 356 to 469 |
| Stretches of 256 KiB and up with `sync_file_range`, and a pace from the first second | 100% | 201 | 457 |
| Those, and a pace that ignores the first 250 ms ("Let a copy fill a jittery link…") | 81 to 96% | 3 to 14 | 76 to 313 |
| **That pace alone,** three whole copies | 79 to 87% | 4 to 7 | 16, 23, 53 |

A throttle holds back every write once its budget is spent, however short the copy's queue. So a copy that has spent most of a second at its disk keeps to 88% of its best rate for five minutes. Writing behind only blurred that measurement, and was taken out.
The 99th percentile is now 1.2, 2.5 and 9 times the calm one of the same run. Nearly all slow writes fall into the first 1.3 s, in which the limit is found, and into the learner's catch-up after the copy. Those were 4% of these short copies.

**Not changed.** A machine lends one copy at a time. `sluice topology` gives a machine's shards the same two peers, so a dead machine's are copied two at a time, by both links that have the data.
The signal by which exports yield to late writes would not serve here: it needs a quarter of a server's calls to be late, and a copy touches two machines.
