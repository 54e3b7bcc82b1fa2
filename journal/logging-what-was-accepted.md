Replaced by [A key is written once](a-table-of-series.md), apart from the signatures in place of postings.

# Logging what was accepted, and a head without postings

## The log

The plan was to log each batch as it came. A live batch is nearly all keys: about 155 bytes a sample, or 230 MB/s on each node at 1.5 million samples a second. Replay would also have
to check every sample for conflicts again, on disk.

So the log holds what the head accepted, with each series named by number after its first time: about 18 bytes a sample. Replay needs no look-up by key. A head is also sealed
after 13 million live samples, however much memory is free, because a restarted replica has five seconds to be ready.

A log cannot tell a damaged last record from one that a crash tore, unless it knows how far it was synced. A second sync for that would double a write's latency. The length is
written to the file's header after each sync instead, unsynced: it survives a kill, and reaches the disk with the next sync.

## The head

With 250,000 series, a profile put 44% of the time under the writer's lock in one load from the hash table. Two changes took `BenchmarkLive` from 1.8 to 2.7 million samples a second, on a loaded machine:

| Change | Million samples a second | Replay of 12 million samples |
|---|---|---|
| First version | 1.8 | 3.6 s |
| Touch the slots, keys and tails of 64 series before using any | 2.1 | 3.2 s |
| A run of one sample skips the decoder | 2.7 | 2.3 s |

We had expected the cache misses to be everything. Passing a one-sample run through the general decoder twice cost as much.

A head has no postings: lists for 1.9 million series would take memory that the samples need, and be rebuilt for every head. Each series has a 128-bit Bloom filter of its labels beside it in
the sorted order, which an equality tests in a few nanoseconds.

A head was first sealed at 55% of the store's memory. 1.9 million keys filled that before their second minute, so every sample paid for its key. The active head now takes 80%, and
writers wait, for up to 6 s under a flood, if the next one fills before the seal ends. Side by side on a loaded machine, `BenchmarkMemory` took 0.17 million samples a second with a head that the keys
fill (`-memory 640`), and 0.48 million with the default. The real load is 0.03 million.
