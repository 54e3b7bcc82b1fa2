# Encoding on all cores, in order and in bounded memory

One export must reach over a billion samples a second, and a core decodes and checks a quarter of that. Text is ten times dearer. So the
client, and the root for ndjson, need many cores for one ordered output.

**Chosen: workers that take turns** (`internal/base/ordered`). A worker takes the next batch and a turn under one lock, encodes into its own
buffer, and writes when its turn comes. Nothing queues, so memory is the number of workers times a buffer. A batch whose text is larger than
the buffer, such as CSV with 16 KiB labels, simply waits for its turn and streams. One worker with a 64 KiB buffer is the root's mode for
slow readers, on the same code. The state after any turn is a checkpoint.

**Not built: a reader, a pool and a writer with queues between.** Each output would have to be whole before it is queued, so the largest
batch would set the memory.

All figures are from `go test ./internal/transfer/export -run '^$' -bench RootToUser`, on a shared and busy 32-core machine, so only the
ratios mean much.

| Change | Before | After |
|---|---|---|
| Whoever finishes a turn also writes the blocks that wait, instead of waking each worker. The commit before "Let whoever finishes a turn write the blocks that wait, and estimate from neighbours" has the plain hand-over. | client ndjson 257 and 287M samples/s | 330 and 346M |
| Batches of 96K samples, not 32K, and timestamps formatted by the run | 330 and 346M | 442M (one run) |
| 12 formatters at the root, not 6 | HTTP ndjson 70 and 76M | 92 and 107M |

The first change was made for HTTP ndjson, and did nothing there (85 and 86M became 88 and 89M). That looked like the limit of one socket,
which was a wrong guess: five formatters at 40 ns a sample could not feed it.

With cheaper numbers, the socket is the limit after all: the root spends nine tenths of an export in its writes. A server that sends one buffer over and over reaches 3.6 GB/s on the same machine, or 160M samples/s.
We think that the rest goes to copying text out of other cores' caches. These are seconds for 150,000 stored series to `curl`, five runs each in turn, on two idle machines:

| Change | Before | After | Kept |
|---|---|---|---|
| Batches of 56,000 samples, not 28,000 | 2.48 to 2.68, and 2.80 to 3.39 | 2.11 to 2.35, and 2.67 to 2.92 | Yes, where the root has the memory |
| Each formatter writes its own text, from its own cache | 2.48 to 2.68 | 3.97 to 4.50 | No: waking it costs more |
| Batches that go on across frames | 2.80 to 3.39 | 2.88 to 3.39 | No |
| No flush after each batch | 2.80 to 3.39 | 2.83 to 3.26 | No |
| 4 MiB waiting in the kernel, not 1 | 2.80 to 3.39 | 3.14 to 3.27 | No |

What the workers still did one at a time was later [moved out of their lock](tallying-side-by-side.md).

## Lines

An ndjson line needs all of a series' timestamps before its values, so a line's pieces are held encoded, at a tenth of their text, and decoded
once for each array. Lines are cut at exactly 65,536 samples, by splitting a piece if need be, so that the text does not depend on chunks or
frames. The root reserves for a long line when it meets one, and fails with `memory_budget` if it cannot. Reserving the worst case at admission
would have cost every slow reader megabytes.

## Numbers

A timestamp and a two-decimal value take 62 to 83 ns with `strconv`. A value is tried as a whole number of millionths, which one division proves
exact. With digits from multiplications inside a word (the commit "Add the trailer type and fast exact number formatting") the pair took 35 to
40 ns; with a table of four digits, 24 to 27 ns. For ndjson, a loop that calls nothing takes whole runs of values with up to three decimals, from tables of three digits that hold their own lengths. With a like
loop for times, the mix went from 17.9 to 12.8 ns a sample, decoding included (`go test ./internal/format/files -bench NDJSON`), and noise stayed at 58. Full-precision floats still go to `strconv`. Negative zero is written `-0.0`, since Python and others read
`-0` as an integer.
