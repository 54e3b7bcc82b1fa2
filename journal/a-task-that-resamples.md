# A task that resamples

**Problem.** Kestrel's planners ask for 1,440 steps of each series, which is `--step 1m`. At full size [that night took 58 s](the-true-night.md#what-was-still-slow), and the raw one 17.
Every query that computes went through the leaves, since they shrink what they read. A step of a minute shrinks nothing. So the same machines received each byte twice, once as a leaf and once as a worker.

*The rig* is 375,000 stored series on 100 shards, with 50 leaves, all on four cores of a busy machine, without TLS. Every run's checksum equals that of the old path. Three runs each:

| | Seconds | Storage, ns a sample | Leaves and worker |
|---|---|---|---|
| The raw night, for comparison (one run) | 2.4 | 4.7 | 8.7 |
| Through the leaves | 4.2 to 5.6 | 8.5 to 12.2 | 19 to 25 |
| The task reads storage itself, and turns steps into samples a run at a time | 3.9 to 4.9 | 8.4 to 10.6 | 16 to 20 |
| And the read ends with the day | 3.7 to 4.2 | 4.8 to 6.1 | 18 to 20 |

**Merge first, and compute once.** A leaf evaluates each shard by itself, and merges the results. For 800 shards that would take 250 MB of windows, on one goroutine.
The task merges the stored pieces as a raw one does, and hands batches of series to the pool that aggregations already had. One machine cannot show the main gain, which is on the links.

**The read ended at the last step,** 23:59:00. That cut the last sample off nearly every piece, so both replicas decoded each, and one encoded it again. Excerpts had hidden this, by a cut of their own at that minute.

| Other rule for who computes | Why not |
|---|---|
| The task, for every plan that keeps its series apart | A year of hourly maxima is small, so it gets few tasks, and they would do the work of 400 leaves. |
| The task, wherever the leaves share its machines | The same. The plan's step against its look-back says what is wanted: that the result is about as large as the input. |
| Parquet's encoders, with no chunk in between | It would save about 3 ns by the profile, but cursors and trailers are made from the result's pieces. [Built later](resampling-in-the-encoder.md). |

**A stepped `--if-changed`** still costs 4 to 11% more, in five pairs, against an aim of 5%. Its tally no longer decodes any chunk, and takes 0.3 s here: the two replicas' walk of their pages. But the export has become faster too.
