# What an export's exit status 0 means

The first release took `--resume` to mean "make sure that this export exists". On a finished output it repeated the trailer without asking any server. So the manual's own
backup line reported success every night, and backed up once. Now 0 means: the output is sound, and holds every write that was saved before the job began.

## When is it the same job?

A finished export is always made again. An unfinished one is harder, since a crontab line cannot say whether it is a retry or the next night.

| Option | Verdict |
|---|---|
| Always go on | A backup that failed last night would lack a day of writes in its first series, with exit status 0. |
| Refuse anything unexpected, as before | One bad night then fails every later one, until somebody comes. |
| Limit the age of the job | A slow export could never be resumed. |
| **Start again if the unfinished export is damaged, has another range of time, or has lain for 12 hours. Refuse only another selector, format or cluster.** | Starting again costs time, never a right answer. What is refused is probably a mistake, or somebody else's work. |

The manifest's `began` says what a resumed export covers, which now also [compares its work with the cluster](comparing-before-resuming.md). We also found that checkpoints survived a trailer that did not match, so a resumed run would have published the doubtful data. They are now dropped.

## Checksums of Parquet parts

A resumed export checked only the size of its finished parts. Pages have CRCs, but footers have none, and decoding every page is slow. So each part gets a CRC-32C of all its
bytes. Writing is the one serial step, so the sum is computed in the goroutines that write the 8 MiB buffers, each passing it to the next.

## A checkpoint in a stall

Checkpoints were made when a batch was written, and a worker waited for ever to fill its batch. Now a goroutine reads the stream, and a worker stops waiting after 700 ms: longer
than the tree needs to replace a node, and short enough to be durable within a second. The same path writes out what has come when the export is told to end.

For Parquet, this closes the part. Recording an open part's row groups in the checkpoint would avoid small files, but needs a second way to reopen a part. Stalls are rare, so we did not build it.

With all of this, and plain booleans in the `stale` column, 2 million generated series × 1,440 samples went to Parquet in a median of 5.73 s (5.35 to 6.18), against 5.70 s (5.29 to 6.16) before:
seven alternate runs, with 8 shards and the client on one 32-core machine. The client took 3% more CPU, and the files are 0.3% larger. An earlier four runs on a busier host gave 8.5 s against 6.9,
with twice the waiting for CPUs on that side.

## Folders that cannot be renamed

Renaming a folder publishes it in one step, but a mount point cannot be renamed, and a folder with a `.git` in it must not be deleted. Only there, parts are moved one by one under a marker
file, with the manifest last. Doing that everywhere would have been less code, and would let a reader of `*.parquet` see half a night.

## "From the beginning", with retention

Cutting every range silently to the cutoff would break the promise that an export is never short. Asking for the cutoff first would fail any backup that runs across midnight.
So only a start at or before 0 is moved up to the cutoff, and the client asks again from whichever cutoff a refusal names, at any point of the stream.
