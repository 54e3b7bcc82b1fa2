# Resampling in the encoder

**Problem.** [A task that resamples](a-task-that-resamples.md) decoded each stored chunk, computed the points, encoded them as a new chunk, and decoded that again for Parquet.
At `--step 1m`, which is the planners' own job, making those chunks was 23% of a worker's profile. Aggregates also went through the leaves, so each sample crossed one more link.

The earlier entry left this unbuilt, because cursors and trailers are made from the result's pieces. They need only each series' summary, which the encoder can compute.

## The design

A plan that is one window over one block of steps hands out its whole work as a `promql.Resampling`. The task's query then reads stored samples, within the plan's retention cutoff, and each Parquet encoder has a `Resampler`.

| Question | Choice | What else we considered |
|---|---|---|
| Who selects the values? | A loop of its own, which keeps the chunk's integers. It copies them in one piece if each step has one sample, which one pass over the times shows. | The engine's window, on floats. Parquet's dictionary would have to hash each value. |
| Who aggregates? | The engine's own window, so the bits cannot differ. | |
| What goes to Parquet? | One run for each series, as before. | A run for each stored piece, as in the first experiment. A local day has two pieces, and the encoder's search for repeats assumes whole series. |
| A series that is longer than a batch | The `Resampler` goes to the next batch with the turn. Batches leave a quarter of their room to finish a series, so only one of over a megabyte is computed serially. | Overlapping batches. A step's range has no bound, and the warning about the look-back needs the whole series. |
| The size of a batch | It counts the most points that each piece can give. | Counting samples. Means of 15 minutes would make row groups of a fifteenth of the size. |
| Which aggregates? | Those over less than two days, on a worker that reads the storage nodes. | All. A year's daily means would leave a few series in each row group, and a mid that stands in would draw all samples onto its one link. |

Random cases compare the points and warnings with the engine's, also after a cursor inside a series. Partial results stay with the leaves, so the encoder never meets a gap.

## Gains

All runs are in-cluster exports of a day in Oslo, with stored data and TLS, in turn on six cores of a busy virtual Xeon. Figures are CPU in nanoseconds for each stored sample, and medians of three turns or more.
The machine's speed moved by a third between runs, so each ratio is the median of the turns' own. All trailers were equal.

| Change | Data | Job | Query servers, before and after | Ratio |
|---|---|---|---|---|
| Selecting in the encoder, against 94bc2de8 | 60,000 series on 4 shards | `--step 1m` | 56.3; 40.7 | 0.71 |
| The next task takes over a task's encoders | 160,000 series on 4 shards | raw | 23.2; 21.4 | 0.95 |
| That, and less bookkeeping for each step's sum | the same | `--step 15m --agg avg` | 20.6; 17.0 | 0.84 |

The two builds of each pair also differed in others' changes, mostly to storage. We did not time aggregating in the encoder by itself. The next table has all of that day's changes until 08257b04, those on storage included. Its data has a seed on which nothing was tuned.
Each scan has about 146 series, as at full size: 170,000 series on 96 shards, in 12 ranges.

| | Storage, 94bc2de8 and now | Query servers | Ratio of those | All nodes and the client | Required | Seconds |
|---|---|---|---|---|---|---|
| Raw | 24.9; 17.9 | 20.8; 17.8 | 0.86 | **0.77** | 0.7 | 2.3; 1.7 |
| `--step 1m` | 24.2; 14.7 | 28.8; 14.5 | 0.52 | **0.58** | 0.55 | 2.7; 1.5 |
| `--step 15m --agg avg` | 48.9; 16.5 | 35.2; 14.5 | 0.40 | **0.38** | 0.7 | 4.1; 1.6 |

So a stepped night now costs a worker no more than a raw one. The raw and the stepped night miss their targets on this machine. Its nights end within three seconds, so they show little of [what a quiet link costs](what-a-quiet-link-costs.md) on a fleet.

## What stands in the way

A worker takes 14 to 18 ns here, and [its floor](the-roofline-of-the-night.md#the-floors) is 4, on a faster processor. The profile at `--step 1m`, on four shards and before encoders were reused:

| Stage | Share, % | Floor, ns |
|---|---|---|
| Encoding Parquet | 35 | 1.5 |
| Decoding and verifying the stored chunks | 12 | 0.5 |
| Receiving and decrypting | 11 | 0.8 |
| Selecting, and the points' checksum | 10 | |
| Copying to the part, CRCs and the upload | 8 | 1.0 |
| Confirming and merging | 6 | |
| Batches, the collector and the rest | 18 | 0.3 |

**No function has over about 3%,** apart from the kernel's interrupts. We had expected the copies of each byte to be the next gain, but the largest of them is 1.3%, and all together are 12%, with their page faults.
Removing the two between the merge and the encoder would save 2%, and would need frames that outlive their windows. Larger writes to a store without TLS would save about as much. We built neither.
Half of Parquet's third is the search for a dictionary and for repeats, which keeps the files near the data's entropy. Without that, they would be larger.

One merge feeds each task, and took 9% of the worker's CPU on 96 shards. A night of 24 tasks therefore cannot take less than about 3 s, however many cores its machines have.
