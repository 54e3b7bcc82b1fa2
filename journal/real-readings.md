# Chunk version 2, for real readings

[Version 1](decimal-codec.md) stores a value as an integer divided by a power of ten. A gateway does not divide: it multiplies a register by 0.1 or 0.01, and for 11 to 38% of a
household's readings that gives another float. Each became an exception of 9 bytes, or the whole chunk fell back to float bits. The same 57,600 readings took 65 KB on the wire as decimals and
198 KB multiplied. The generated series never meet that, so no benchmark had shown it. Two public data sets have errors in their last bits as they are published.

## What was built, and what each part gave

Bytes a sample in chunks of up to 1,440, with evenly spaced times. Each column adds to the one before it.

| Data | Version 1 | Multiplied scales, corrections | Rice blocks | Tables |
|---|---|---|---|---|
| Four columns of UCI's household power, as decimals | 1.09 | 1.09 | 0.92 | 0.92 |
| Their registers × 0.1, 0.01 or 0.001 | 3.40 | 1.09 | 0.92 | 0.92 |
| The same in `float32` | 2.84 | 1.09 | 0.92 | 0.92 |
| × 0.05 | 6.01 | 1.09 | 0.92 | 0.92 |
| × 0.1, 0.01 or 0.001, and then − 40 | 1.81 | 1.16 | 0.99 | 0.96 |
| The same, and then × 40 | 4.14 | 1.30 | 1.12 | 1.04 |
| × 400/32767 | 6.86 | 6.87 | 6.87 | **3.89** |
| All seven household columns | 0.74 | 0.74 | 0.61 | 0.61 |
| ETT's transformers, as published | 5.19 | 1.97 | 1.86 | 1.25 |
| The same as `float32` | 1.66 | 1.66 | 1.63 | 1.16 |
| NAB's CloudWatch metrics | 3.29 | 1.99 | 1.79 | 1.41 |
| SKAB's pump rig | 1.81 | 1.81 | 1.80 | 1.50 |
| Eight of ALP's sensor samples | 1.76 | 1.76 | 1.71 | 1.71 |
| LBNL's phasor magnitudes, in short chunks | 2.90 | 2.90 | 2.43 | 2.43 |
| LBNL's phasor power, as `float64` | 6.89 | 6.89 | 6.89 | 6.89 |
| *A building's load, from LBNL's loadshape* | 1.75 | 1.75 | 1.62 | 1.62 |
| *Solar power and weather, from pvanalytics* | 3.28 | 3.28 | 3.09 | 3.09 |
| *A gas turbine's sensors, from skforecast's data sets* | 1.71 | 1.71 | 1.62 | 1.62 |
| *Victoria's demand, from the same* | 2.96 | 2.96 | 2.91 | 2.60 |
| The generated mix | 1.37 | 1.35, by fitted slopes | 1.35 | 1.35 |

We made the rows that begin with × ourselves. The sets in italics had no part in the design, and gained 5 to 12%. All sets are small, from 4,000 to 400,000 samples, and none is a utility's own fleet.

- **A scale that multiplies** makes multiplied readings as small as decimals, and costs a byte. It has a multiplier, since 0.05 and 0.004 are as usual as 0.01.
- **Corrections** take any other small error, at 1 to 2 bits a sample. They are stored as a running total, so that the column's own deltas and Rice blocks code them, and need no codec of their own.
- **Rice blocks** suit readings that creep and sometimes jump. They take 0.3 to 0.4 ns more to decode, and 1 to 2 ns without AVX-512, so a block must save a tenth.
- **Tables** suit sensors whose step is not round. The entries are values like any others, so they get scales and corrections too, once for each entry.

A factor that is no short decimal, on registers with over 512 values in a chunk, still costs the float's bits. That is the one bad case that we know to be left.

## Not built

These were measured or counted in an earlier experiment, on the sets that are not in italics.

| Idea | Why not |
|---|---|
| Bins with Huffman or ANS | 1 to 11% smaller than Rice, at 2 to 3 ns or more |
| pcodec | Larger than version 1 on the mix, and 5 ns. Chunks this small don't suit it. |
| ALP, or ALP-RD | ALP is larger on every set but one. ALP-RD gains 4% on that one. |
| VictoriaMetrics' encoding | Not exact to the bit |
| zstd on chunks | Leaves multiplied readings at 2.15 |

## What it costs

Ns a sample on one core of a busy Zen 5, best of 75, version 1 and version 2 in turn. Compare only the figures of a pair.

| Data | Encode | Decode and verify | Encode, without AVX-512 | Decode, without |
|---|---|---|---|---|
| The generated mix | 5.5, 3.2 | 1.9, 0.5 | 3.5, **5.9** | 2.1, 2.2 |
| Household power | 6.2, 3.5 | 2.1, 0.9 | 7.3, **8.5** | 2.6, **3.6** |
| NAB, half with tables | 7.3, **13.3** | 2.4, 1.3 | 7.3, **17.7** | 2.4, **4.0** |
| ETT, mostly with tables | 10.5, **22.7** | 3.4, 1.7 | 10.2, **27.0** | 2.8, **5.1** |

So a chunk with a table takes twice as long to encode as before, and saves 17 to 75% of its bytes. A third of that is hashing and sorting, and a quarter is encoding it without the table too.
The store hardly notices its encoder: `BenchmarkLive` with 15,000 generated series took 627 to 631 ns a sample with the old one and 616 to 645 with the new, and `BenchmarkBackfill` 36 to 38 and 33 to 35.

Three rules keep the encoder from trying what won't pay. It tries no table if there are fewer than 256 samples, if neighbours often differ by one unit, or if the chunk is under 2 bits a sample already.
It gives a table up once too many early values are distinct. In these sets, a table that got past those tests nearly always won. Rice coding pauses after each block on which it came out no smaller.
Pausing after near misses too cost 1 to 3% of the bytes of real data, and was dropped.

- **Wrong guess: the first few misses tell the factor.** With × 0.05, eight of them sometimes fit × 0.01 as well, and the rest then needed corrections: 17% more. The encoder now counts each candidate's misses.
- **Wrong guess: a block's ends tell its slope.** On level noise about one block in fifty got a slope that widened it. Where the slope is small beside the noise, both are now tried.

## Old readers

A chunk says version 1 unless it uses something newer. Replicas compare sums and never bytes, so their encodings may differ. A client that does not ask for version 2 gets chunks that the root
has rewritten. Doing that on the storage nodes would have spread the work, but every other place that makes a chunk (a leaf's union, PromQL) would have had to know the client's version too.
Files stay in version 1 unless asked, because other people's programs read them.
