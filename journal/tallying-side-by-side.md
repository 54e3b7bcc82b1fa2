# Tallying side by side

A root that copies on several cores can send about 7 GB/s. The client had three steps that ran on one core, and each would have limited it to about that rate or less.
Two were *tallies*, which check the order and add up the counts and the checksum.

| Step | Seconds a GB |
|---|---|
| The stream's tally, for the root's trailer: order, and a hash of every key | about 0.1 |
| The batcher, under the workers' lock: a copy of every record | 0.16 to 0.27 |
| The tally of what was written, in each worker's turn: the same hashes again | about 0.1 |

**Tallies.** The checksum of whole series can be joined, but a frame begins and ends inside a series. `verify` had a type for that already, which keeps a stretch's first and last series apart.
It became `result.Span`. A connection's goroutine makes one for each frame while the frame is in its cache, and a worker makes one for its batch. Joining costs the same however long the span is.
The two tallies stay separate: one checks what a response brought, and the other is the checkpoint of what was written. Handing spans down would tie batches to frames.

**The batcher** now only lays a batch out, and the worker copies it from frames that it shares with its neighbours. Only an unfinished run is copied under the lock, so the root's text formats still hold one frame.

| Option | Verdict |
|---|---|
| Batches of whole frames, with no walk at all | A frame of constant series holds several row groups, or over a gigabyte of CSV. Its worker would encode them in its turn. |
| Encoding straight from the frames | It would save a copy that is parallel already, but every encoder would have to take a list of slices. Not built. |
| **Walk the headers under the lock, and copy outside it** | Chosen. Its figures follow. |

`go test ./internal/format/files -bench Batching -cpu 1`, three runs on an idle virtual EPYC, with frames that are in no cache:

| Seconds a GB of records | One at a time | Side by side |
|---|---|---|
| A day of each series | 0.078 to 0.083 | 0.10 to 0.11 |
| 24 samples of each | 0.145 to 0.152 | 0.53 to 0.54 |

So by calculation the batcher passes 12 GB/s, and 6.6 GB/s of very short series. `none` and `native` take frames as they come, and have no batcher. No client was run against a root that fast.
What remains in order is the write itself: a single file goes through the page cache, at [0.4 to 3 GB/s](parquet-past-the-page-cache.md).

**A batch must fit its block.** Batches ended by samples and blocks also by the bytes of their keys. With 24 samples a series, a worker filled a block with four fifths of its batch,
waited for its turn, and encoded the rest while all others waited. Batches now end by their keys too.
