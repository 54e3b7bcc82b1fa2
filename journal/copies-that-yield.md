# Copies that yield

**Problem.** A full node is 495 GB, so a copy runs for over an hour beside live writes, and often beside the night. It asked for 2 MiB, wrote that, and asked again. On shaped links, the median write then took 80 ms in place of 7,
since it waited behind those batches. On shaped disks the copy had half of their rate, since source, link and receiver took turns. And all copies came from the leaders, so three could share one machine while its neighbour was idle.

## Choices

| Question | Choice | Why not the others |
|---|---|---|
| How much is in flight | Four parts, whose size grows while a call takes under 1.5 times the quickest plus 2 ms. They are fetched up to 4 MiB ahead of the disk. | A fixed rate needs a setting for each fleet. A whole batch is 17 ms of a gigabit link. Growing by half at first overshot to 12 ms in the model, and growing by an eighth to 4.7; a sixteenth gives 3.4. |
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

**So where the disk is the limit, writes still wait far over 1.5 times as long.** One MiB is 100 ms of such a disk, and nothing tells the receiver of its neighbours' syncs. Real disks have not been measured.
