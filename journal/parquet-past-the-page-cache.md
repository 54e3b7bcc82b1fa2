# Parquet past the page cache

With encoding at 6 ns a sample, Parquet on disk still took twice as long as an export to nowhere. Blocks must be written in order, so writing is the one step that can't be spread over cores.
Timing it showed 170 ms of each 256 MiB part in `write`, and about 10 ms in `fsync`: we had suspected the wrong one. Those writes alone outlasted the whole export to nowhere.

## Options

One writer, 2.7 to 4.3 GB in files of 256 MiB, each synced, on ext4 on a shared virtual machine.

| Way | GB/s | System CPU-s a GB |
|---|---|---|
| Through the cache | 0.40 to 0.47 after the machine has idled; up to 3.1 right after other large writes | 2.2 to 2.6 |
| The same, without `fsync` | 0.47 to 1.0 | 1.0 to 2.2 |
| Through the cache, releasing pages once they are on the disk | 2.2 to 2.7 | 0.6 |
| The same, with `fallocate` | 2.0 to 3.0 | 0.5 to 0.8 |
| `O_DIRECT`, 2 MiB at a time from ordinary pages | 1.6 | 0.1 |
| **`O_DIRECT`, 16 MiB at a time from huge pages** | **3.6 to 4.6** | **0.04** |

The cache is slow only in pages that have not been used lately; presumably the host has to back them again. An earlier experiment saw the same 2 ns a byte and found no cause. Dropping `fsync` would not
have helped, so parts stay durable. The third row is commit eabe205, "Release a Parquet part's cached pages as they reach the disk"; 53bd515, "Write Parquet parts past the page cache", replaced it with two
buffers of 8 MiB. Single files still release pages, since their checkpoints fall between blocks of the disk.

## End to end

`sluice up --shards 16 --leaves 8 --mids 2 --synthetic-series 60000000`, then `{plan="p07"}` for a day: 1.2 million series, 5.2 GB, 3.02 bytes a sample. Other work shared the 32 cores throughout, and the runs alternate.

| Writer | Other load | `none`, s | Parquet, s | The client's CPU-s for Parquet (`none`: 9) |
|---|---|---|---|---|
| Releasing pages | light | 3.2, 3.3, 2.9 | 6.1, 6.6, 7.0 | 30 |
| Direct | light to middling | 3.4, 2.1, 2.1 | 4.0, 4.0, 4.2 | 28 |
| Direct, and buffers at full size from the start | heavy | 7.4, 4.5, 5.2 | 6.8, 6.4, 7.2 | 24 |

So with cores to spare the ratio was about 1.9 at this size, and 1.3 when the cores were the limit; [a longer export and cheaper pages](parquet-pages-by-the-run.md#a-page-for-each-series-has-a-price) later reached 1.52. Then `none` itself got faster, from 804 to 983 million samples a second, and Parquet did not, so the ratio is 2.0 again. A trace of one 4.2 s run had 2.1 s in copying and waiting for the disk, and about 1 s
in first touches of the workers' buffers, which the last row removes in part and which a longer export spreads. The result comes sorted by name, so the disk's work is bunched: counters and
full floats, a third of the samples, hold two thirds of the bytes and run at the disk's 3.4 GB/s while cores idle. They now take [fewer bytes](parquet-pages-by-the-run.md#fewer-bytes).

## More writes in flight

Timers in the client showed what was left, for 3 million series on an idle machine whose disk takes 1.6 to 2.5 GB/s. No part ever waited for the checkpoint before it, which we had suspected. Three runs each:

| Buffers of 8 MiB | Seconds | Of those, in the ordered write |
|---|---|---|
| 2 | 8.1 to 8.2 | 3.2 to 3.6 |
| 4, with `fallocate` | 8.0 to 8.2 | 2.4 to 2.7 |
| 16, with `fallocate` | 7.7 to 9.1 | 2.0 to 2.4 |

So the cores had become the limit. A lane's parts now share four buffers, which is what two overlapping parts held before. `fallocate` was left out, and not timed apart: each lane would claim a whole part's space for however small an export.

With these changes and a [cheaper codec](decimal-codec.md#dividing-beside-the-sum), in turn with the code before them:

| | `none`, s | Parquet, s | Ratio | The client's ns a sample for Parquet |
|---|---|---|---|---|
| Before | 5.6, 5.6, 5.3 | 10.7, 8.4, 8.7 | 1.90, 1.49, 1.63 | 17.5 to 18.9 |
| After | 5.0, 4.6, 4.5 | 7.2, 6.9, 6.7 | 1.44, 1.52, 1.48 | 14.7 to 15.5 |
| 500,000 series of noise, before | 2.3, 2.3, 2.3 | 3.4, 3.4, 3.3 | 1.47 to 1.49 | 22.7 to 23.9 |
| After | 2.1, 2.1, 2.1 | 3.1, 3.1, 3.2 | 1.45 to 1.54 | 27.9 to 28.6 |

The "after" rows also have changes to the links between nodes. On noise the client pays 5 ns more for files that are 15% smaller.
