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

Reserving the announced length lets a few silent senders take everything. So the buffer starts at 4 KiB and doubles as
bytes come.

The first version let a body wait for the memory to double. A test with 500 senders at once failed with 503s: half-read
bodies filled their allowance, each waited for another to finish, and they timed out together. The first guess was that the
coordinator had too little room. That estimate was indeed too low and was raised, but the test failed as before.

Now a body doubles only if that needs no wait. Otherwise it waits once, in another allowance, for its full size. A
request waits only for a later stage than any it holds, so there is no circle. The same test then found one more: a
buffer of exactly the announced length had to grow to read the end of the body. It has a spare byte now.

Large bodies wait apart from ordinary ones. Stalled large bodies can still hold up other large ones until they are
dropped, after 10 s of silence or 30 s in all.
