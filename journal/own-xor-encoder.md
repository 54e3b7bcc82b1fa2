# An XOR encoder of our own for remote read

Remote read must carry Prometheus's XOR chunks, and Sluice stores another format, so every sample is encoded anew.
In an earlier experiment Prometheus served 83 million samples a second to one request, from chunks that it only copies.

| Encoder | ns a sample, 120 samples of a decimal gauge |
|---|---|
| Prometheus's `chunkenc` | 57 |
| Ours, which gathers bits in a 64-bit word | 7.4 |

Both stand in `BenchmarkXOR` (one run on a shared machine). The library would need five cores to match Prometheus. Ours
is under a hundred lines, and a test and a fuzzer compare its output with the library's, byte for byte.

Decoding, checking the sum and encoding still take more than one core has, so they run as jobs on several. A job is
bounded by its output and not its input, since a constant series grows many times over. A read starts with one job, and
gains one each time that its writer had to wait for one. So a small query or a slow reader holds little memory.

## One series, one frame

Prometheus's client takes each frame for a whole series, and its server splits at 1 MiB. Doing the same would turn a
few months of one meter into two series with equal labels. So a frame grows, on the ledger, up to an eighth of the
memory for streams or 32 MiB, and only then splits. Lengths are written as padded varints and filled in afterwards, which
saves copying each series once more and costs a few bytes.
