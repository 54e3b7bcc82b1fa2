# Samples are stored as bit-packed decimals

Extended by [version 2](real-readings.md) and [vector code](vector-code.md). The loops described here are now the fallback.

The nightly export is 43.2 billion samples, and each passes three tiers. Bytes a sample set what the tiers
cost, and a nanosecond a sample is 43 CPU-seconds. An earlier experiment, on data like the generated mix:

| codec | bytes a sample | encode, ns | decode, ns |
|---|---|---|---|
| Prometheus XOR, 120 samples a chunk | 5.25 | 47 | 15 |
| the same, then zstd | 3.53 | 87 | 18 |
| decimals in the style of ALP, on `parquet-go/bitpack` | 1.55 | 7.1 | 2.4 |
| the same, then zstd | 1.47 | 10.9 | 2.5 |

So the codec is the decimal one, with no general compressor. Arrow's Go library has ALP, but in a package that
can't be imported. The format is in [docs/formats.md#native](../docs/formats.md#native).

## What real data added

That experiment had only clean decimals and full floats. These sizes are of 1,440 samples, times included,
from `go test ./internal/model/chunk -run Sizes -v`:

| data | what handles it | bytes |
|---|---|---|
| a gauge with 8 bits of noise, for comparison | | 1,505 |
| the same gauge, through a `float32` | a scale that rounds the quotient to `float32` | 1,506 |
| the same gauge, every 20th value a staleness marker | exceptions that repeat cost a byte | 1,576 |
| `float32` noise | a column's common unit takes out the 29 zero bits | 4,244 |
| multiples of 4,096, with 8 bits of noise | the same unit | 1,512 |
| a counter above 2^52 | whole numbers use all 64 bits | 1,510 |
| a constant | runs of any length | 24 |

One sample takes 21 bytes and ten take 32. Chunks may stand end to end, so that the store can answer from a day's
fragments without encoding them again.

The encoder guesses the scale from 16 values, then decodes its own integers with the decoder's function and makes
an exception of every value that differs. A wrong guess can cost bytes but never a bit.

## Speed

Nanoseconds a sample on one core of an AMD EPYC, loops alone, best of 15:

| loop | plain | kept | how |
|---|---|---|---|
| the checksum's sum | 1.7 | 1.0 | values loaded as integers, four a turn |
| integer to decimal | 1.15 | 0.45 | two multiplications for a division; `divideQuickly` has the proof |
| lowest and highest of a block | 0.87 | 0.39 | four a turn, compared as a tree |

- **Wrong guess: fusing.** Converting and hashing in one loop should have hidden the division. It took 2.2 ns, against
  1.5 for the two loops kept, since moving a float to an integer register is dearer than storing and loading it. That version is
  in the commit "Generate series that stand in for a large store" (`scaled.go`).
- **Wrong guess: constants.** Passing the hash's multipliers in registers gained nothing once the loop was unrolled.
- Trying both block shapes in full took 1.9 ns. Part of a block never needs more bits than the whole, so a look at
  its ends and first deltas mostly rules one shape out, and the choice is still the best one.
- Defining the format by multiplication, as ALP does, would spare `divideQuickly` its range check. It was not built:
  a division is what every other language can repeat from one line of the specification.

## Dividing beside the sum

Converting and summing were still half of the client's CPU. Fusing had failed because each term waited for its own division. If the loop divides the sample 16 places ahead of the one that it sums, nothing waits,
and the divider works while the multiplier does. Loops alone, on a faster EPYC than above:

| converting and summing | ns |
|---|---|
| two loops | 1.44 |
| one loop, each term after its own division | 1.9 |
| two loops, with even times' share of the hash added and not multiplied | 1.26 |
| **one loop that divides ahead, with even times** | **1.03** |
| the same with `divideQuickly`'s multiplications | 1.07 |

Even times are also no longer listed unless the caller wants them, neither by the decoder nor by the generator. Decimals skip the test for NaN, and level blocks skip their slope. The format did not change.
These are medians of `go test ./internal/storage/synthetic -bench Export`, in ns a sample, before and after:

| data | decode and sum | generate, sum and pack | generate and sum |
|---|---|---|---|
| mix | 2.23, 1.83 | 3.78, 3.33 | 2.33, 1.91 |
| noise | 2.47, 2.23 | 3.91, 3.64 | 2.03, 1.84 |
| series of 20 samples | 7.3, 7.4 | 24.6, 25.1 | 17.4, 16.8 |
| mix, 32 copies at once on an older machine | 5.2, 4.1 | 9.3, 8.0 | 5.8, 4.7 |

Half of what is left of decoding is the checksum itself, at 20 instructions a sample with its division. Choosing series and making their keys is about 4% of the generator, and was left alone.

## Checks

`go test ./internal/storage/synthetic -bench Export` measures the stages together. The tests of this package and the pinned checksums
of `internal/storage/reference` also passed on arm64, where the compiler fuses multiplications and additions (run under QEMU, before the loops above).
