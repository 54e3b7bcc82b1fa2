# Plans in one pass

A plan of eight parts took 11 s on the real night, a third as long as the export: it made 512 probes, four at a time, to [weigh its ranges](splitting-an-export.md).
An in-cluster export plans every night, for a hundred ranges or more.

| Option | Verdict |
|---|---|
| More probes at once | Each still opens its own streams. Not built. |
| Stream the sampled series, and both count and weigh them | 0.09 s against 1.9 in a spike. But it reads only one day, so it miscounts a long range, and it can't know beforehand how much it will read. |
| **List the keys as before, then weigh about 4,000 of them in one thinned stream** | Chosen. The listing tells how far to thin. Of a long range it reads the last day, and all of it only if that day is empty. |

On the full tree on one machine, 8 parts take 0.12 s against 0.99, and 256 parts 0.17 against 1.8. The root weighs, so no sample reaches the driver. Any borders give the same export, so a weighing that fails or takes 5 s is dropped.
Ranges for encoding count a sample as much as a byte, since a constant series has few bytes and all its samples.

Under `shard_by`, a few shards are no fair sample, so the survey asks all of them and thins the more.

## Estimates

An estimate now encodes a thinned stream too: 64 series first, which show how many more it can afford. It is no faster, 0.84 s against 0.81, and for Parquet it is less exact.
It puts the nightly export at 112 GB, where the 48 probes said 97, which is about right. Series that are far apart probably share less in a row group than neighbours do. Series, samples and bytes on the wire are within 2%.
We kept it for the simpler code. The bytes of Parquet [now come from runs of neighbours](bugs/the-estimate-for-parquet-was-too-high.md).
