# Many short series

A check for stale data, or a backup of the last minutes, exports few samples of very many series. Its cost is by the series.

## The problem

On 1.5 billion series in 800 shards, commit fd531f7c had done 57% of an in-cluster export of 11 minutes after 200 s. Two thirds of the workers' cores were idle, and four fifths of storage's. That run's counters say:

- **192 files held 855 million series,** so each ended at 4.45 million, far inside its range. A row group of such series ends at 1,700 of them, for its keys. Each group's metadata was counted as 6.4 kB, and a task may hold 16 MiB of that.
- **Each such end drops the windows of 1,600 streams,** up to 400 MB, and the next task fetches them again. The links carried 157 bytes a series, about 1.4 times what is needed (calculated).
- **Storage spent 10.6 µs a series, and workers 4.** The witness saves nothing here: its digest has the same 150 bytes of key as the piece.

The footer is now kept encoded, at a tenth of the memory. Those counters do not show why the cores idled. A task took 130 MB of unpacked frames a second, against the night's 230, and hosts stole half as much time as storage used.
That fits the bound on the bytes in flight, which then shrank with every late probe. It is not proven.

## What each change gains by itself

`BenchmarkShortSeries` times each stage on 11 samples with keys of 150 bytes. These are ns a series, as medians of three runs in turn, on one core of a busy machine.

| Change | Before | After | Kept |
|---|---|---|---|
| The loser tree compares offset-value codes, and not keys: 800 inputs | 195 | 121 | Yes. It is on the one goroutine that a task cannot spread. |
| The same with 40 inputs; 6; and 2 | 129; 68; 38 | 90; 80; 42 | One tree serves all, so narrow ones pay a little. |
| Unpacking edits the last key in place, by the word, and makes the header in place; twice a series | 181 | 124 | Yes |
| Packing finds differences by the word; twice a series, and again on a root | 169 | 134 | Yes |
| A key's hash replaces its terminators while it copies; twice a series | 77 | 62 | Yes |
| A key's JSON finds all terminators first, so that no word waits for the one before | 141 | 173 | No: "Write a key's JSON field by field again" |

The profile also showed that **a piece of several chunks was decoded twice,** and reached Parquet as bits with listed times. Just after midnight, that is every piece of the night.
Joining the chunks' integers took a client's Parquet export of an Oslo day, of 13.9 million samples, from 0.20 CPU-s to 0.17, and 1.4% off its file.

## The whole export

Together those changes save about 0.3 µs of 5, which a busy machine hides. 5.8 million series on 120 shards, with the query servers on four cores, and storage on 20 that had a load of over 100. Three turns, in seconds:

| | Commit fd531f7c | Now |
|---|---|---|
| In the cluster | 4.8, 5.9, 9.3 | 7.2, 7.4, 7.1 |
| The worker's CPU | 13.8, 15.9, 18.0 | 14.6, 14.7, 13.3 |
| Through one root | 4.7, 5.3, 5.7 | 9.1, 6.0, 5.8 |

So at this size, where no file ends early, the export is no faster. The aim had been a third of the time.

## Where the rest goes

Profiles of 5.8 million series on 120 shards, with TLS and one worker on four cores, in µs a series. The floors are estimates for these formats.

| Stage | Measured | Floor |
|---|---|---|
| Both replicas: find the key and the row, and make the record | 1.5 | 0.4 |
| Both replicas: pack, encrypt, send and wake | 1.0 | 0.3 |
| Worker: receive and unpack | 0.3 | 0.15 |
| Confirm and merge | 0.45 | 0.15 |
| Tally and decode | 0.5 | 0.25 |
| Parquet, of which the labels' JSON, its Snappy and the id are half | 0.85 | 0.4 |

No function has a tenth of either. A threefold gain in CPU would need another format: frames in columns, in which a key is never spelled out, and a witness that confirms a run of series by one hash. We did not build that.
