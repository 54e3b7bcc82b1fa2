# The codec's loops are generated AVX-512 assembly

On one machine the nightly export was bound by the cores, and two thirds of their time went to loops that touch every sample: generating, packing and summing on
the storage nodes, and unpacking and summing in the client. [Unrolling them by hand](decimal-codec.md#speed) could gain no more, at 20 instructions a sample for the checksum alone.

## Options

An experiment on one core of a Zen 5, in ns a sample:

| | Plain Go | AVX2 | AVX-512 |
|---|---|---|---|
| Convert and sum | 1.11 | 0.81 | 0.18, or 0.23 with Go's `archsimd` |
| Decode and verify the generated mix | 2.0 | 1.65 | 0.54 |
| All roles of a tree of 40 shards | 17.0 | 15.6 | 11.4 |

- **AVX2** has no 64-bit multiplication, which is most of the checksum. At first it was left out. But the older of our machines has no AVX-512, and there the new encoder's
  extra tries made the export a little slower than before. So the checksum alone exists in AVX2 too, which takes a tenth off decoding and about makes up for that.
- **`archsimd`** is nearly as fast and is Go, but exists only under `GOEXPERIMENT=simd`. A plain `go build` would get the slow loops without notice.
- **A cheaper checksum** would break every stored sum and every released reader.

So [avo](https://github.com/mmcloughlin/avo) writes the assembly, which is committed. CI checks that it is the generator's output.

## How it is built

- `model/vector` has the same 21 functions for each instruction set, and picks one set at start. A test runs each beside the plain Go one on the same random memory, and fails if a function is not covered.
  That memory ends at a protected page, so a loop that reads one byte too far crashes.
- The assembly does only the inside of a block. Headers, lengths and all checks stay in Go, so damaged input meets the same code on every machine. That costs a call for each 128 samples.
- Eight integers of width `w` are exactly `w` bytes. So one masked load, one byte permutation, a shift and a mask unpack them, for widths to 56. Wider blocks take the plain loop.
- Masks handle the last few elements, so there is no scalar tail to get wrong.
- The division stays a real division, and the sum runs six vectors side by side to hide its multiplications' latency.

The generator of series got a vector loop too, with the same bits: the pinned checksums of `storage/reference` did not change. It is a stand-in for storage, so that part of the gain is
not the product's. On stored data the client gains the same, and the storage nodes nothing, since they neither decode nor sum.

## What it gave

The first release against this work, in turn, three times each, with every trailer checked. The later commit also has the root's parallel copying and [packed frames](packed-frames.md).
Figures are medians, in ns of CPU a sample.

| | Storage | Root | Client | All roles | Seconds |
|---|---|---|---|---|---|
| The full tree on the older machine, which lacks AVX-512: before | 17.7 | 2.9 | 5.8 | 32.6 | 56.0, 50.8, 43.5 |
| After | 15.7 | 3.3 | 4.6 | 29.3 | 47.4, 42.7, 41.2 |
| 16 shards on a Zen 5 that was overloaded by other work: before | 14.3 | 2.7 | 4.8 | 27.5 | |
| After | 8.1 | 2.8 | 2.6 | 18.7 | |
| After, with AVX-512 turned off | 14.6 | 3.0 | 4.5 | 27.3 | |

With AVX-512 the tree needs 0.68 of the CPU, and without it 0.9 to 1. The aim was half the time, and the codec alone does not reach it. More than half of what is left is the query tiers and the client, where
sockets, copies and cache misses lead. On a storage node no loop has over a sixth: generating 15%, the checksum 10%, the socket 8%, choosing each block's shape 10%, trying Rice blocks 8%, and keys 6%.
That profile led to rarer tries of Rice blocks and a shorter generator loop, which took a tenth off making a piece.
