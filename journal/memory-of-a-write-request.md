Replaced by [IDs in place of keys](ids-in-place-of-keys.md#decoding) in the decoder's times, and in how much memory a request holds. The rest holds.

# The memory of a write request

## The problem

A server with a 64 MiB budget has 23 MiB for short-lived requests. A write's body says little about what it will
need. Snappy declares its own output size. A 2.0 request names a 30 KB label in one byte, so the test's request of
under 200 KB stands for 120 MB of keys. And a sender can announce megabytes and never send them.

## Decoding

| Option | Verdict |
|---|---|
| Prometheus's generated decoders | They allocate for every label and series, by amounts unknown beforehand. Used only as the reference in tests and in the fuzzer. |
| Measure the whole request, reserve, decode | Exact, but a request whose keys outgrow the budget could never succeed. Not built. |
| Decode into an arena of fixed size, save, repeat | **Chosen.** An ordinary request is one batch. A large one costs one round of fsyncs for each batch. |

The first decoder took about 1,000 ns for a series of 8 labels and one sample. The profile showed the key being parsed
again to validate it, and the general field scanner running for each name and value. Validating only keys whose labels
were out of order or not UTF-8, and reading the usual label in one step, gave 400 ns (2.0: from 810 to 530 ns). Long series
take about 15 ns a sample. Nothing is allocated for a series. The figures are single runs of `BenchmarkDecoder` on a
shared machine.

## Receiving

Reserving the announced length lets a few silent senders take everything. So the first design began with 4 KiB and doubled the buffer as bytes came.

Letting a body wait for the memory to double failed with 500 senders at once: half-read bodies filled their allowance, each waited for another to finish, and they timed out together.
The first guess was that the coordinator had too little room. That estimate was indeed too low and was raised, but the test failed as before. The cure was a chain of five allowances,
in which a request waited only for a later stage than any it held. It never deadlocked, but it was [unfair](overload-in-order-of-arrival.md).

Snappy's first bytes give the decompressed size, so now a request reads 4 KiB and then knows all that it will need.

| Body | Is read | So a sender that stalls holds up |
|---|---|---|
| Under 128 KiB | At once. Its connection has paid for as much in the kernel. | Nobody. |
| Of an ordinary write | Before its turn, from a class of its own. | Other such bodies, if enough stall to fill the class. |
| Of a large write | In its turn. | Other large writes. |

A stalled body is dropped after 10 s of silence, or 30 s in all. A buffer of exactly the announced length would have to grow to read the end of the body, so it has a spare byte.
