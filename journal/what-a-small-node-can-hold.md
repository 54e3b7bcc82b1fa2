# What a small node can hold

The ledger is only as good as its estimates, and Go's memory limit is soft. `internal/dev/e2e/memory` puts six loads on nodes capped at 64 MiB,
alone and then all together. It found several ways to pass the cap, and that [overload was unfair](overload-in-order-of-arrival.md).

## One core for each 16 MiB

Each load passed alone, but together they had the root killed, three times in three, on a machine with 32 cores. We suspected the bodies of large writes, which are allocated
whole. The collector's trace showed more: of a limit of 48 MB, the runtime left only 28 as the heap's goal, and in the last cycle the heap grew from 31 to 51 MB while it was being marked.
Both grow with the number of cores: each has its own caches and pooled buffers, and each can allocate while the collector runs.

| Option | Outcome |
|---|---|
| All 32 cores | Killed in 3 runs of 3. The flood of writes alone peaked at 44 to 59 MiB. |
| **A core for each 16 MiB, so 4** | Peaks of 48 to 50 MiB in 4 runs of 4. A node of 512 MiB still uses 32 cores. |
| Collect before each large allocation | It covers write bodies, and not the garbage of parsing selectors. Added later: see below. |
| A smaller ledger | Not built. It would lower every limit, on machines with few cores too. |

At full size, all loads together then killed no node, but the root peaked at 53 to 56 MiB, and a storage node at 48 to 63.

## Waiting scans kept sealed heads

We guessed at garbage, or the kernel's memory. But the collector's trace showed 47 MB of live heap on a storage node, and a profile taken at the peak showed 37 MB in heads, whose budget is 11.
A scan moved to the store's new view only at its next record. Under a flood, heads are sealed in quick succession, so each scan that waited for credit kept another one.

Making writers wait for such heads would let a reader stall them, and was not built. A seal now takes the old view from every waiting scan, at the price of a lock for each record.
Storage nodes peaked at 54 to 58 MiB in three runs before, and at 46 to 48 in five after.

## The root's heap and the kernel's buffers

Peaks of the root under the flood of writes alone, in MiB:

| Option | Peaks |
|---|---|
| As it was | 51, 53, 54 |
| Collect before a write that takes a third of the ledger | 50, 50, 48 |
| Lower the heap's limit by the socket buffers of every request, and not only of those beyond the slots | 50, 48, 50 |
| **Both** | 45, 44 |

The flood took 34 and 39 s with both, and 36 and 40 s with neither. With all loads together, the root peaked at 45 MiB on 6 cores and on 16, and 52 on 2, of which the kernel held 9.

## Matches are not collected

An export of 200,000 one-sample series, and then one of 2 million. Four runs were made just after the writes, and two of them went on at rest:

| | Root, MiB | Mid or leaf | Storage | First byte |
|---|---|---|---|---|
| 200,000, just written | 21 to 25 | 9 to 10 | 30 to 32 | 9 to 13 ms |
| 2 million, just written | 22 to 30 | 10 to 13 | 39 to 41 | 210 to 320 ms |
| 200,000, at rest | 15 to 20 | 10 to 14 | 21 to 22 | 2 to 7 ms |
| 2 million, at rest | 15 to 18 | 10 to 13 | 26 to 28 | Mostly 4 to 13 ms, at times 40 to 105 |

We put the larger store's slow starts down to merges that still run, and to a page cache that the cap keeps small, but did not show it. Most of the delay went when scans began to [seek to their metrics](scans-take-turns.md).

## A regular expression costs what it compiles to

A selector was charged 128 bytes for each byte of its expressions. Measuring the heap showed that short ones can be the costliest:

| Expression | Held | Was charged | Why |
|---|---|---|---|
| `([0-4]?[0-8]?){800}` | 213 KB | 7 KB | Counted repeats are spelled out. |
| `\pL{900}x` | 7.4 MB | 5 KB | In a program of under 1,000 instructions, package regexp copies a class's table into each. |
| `[a-p][a-p]` and 5,000 letters | 1.6 MB | 0.6 MB | Prometheus lists up to 256 strings that match. |

Charging every expression the worst case would let only a few queries onto a small node, and compiling in order to measure is the very allocation to avoid.
So `selector.Expand` bounds the growth, and roots and storage nodes reserve it before they compile: see [Costly regular expressions](costly-regular-expressions.md).

A plain list of names holds only 3 to 8 bytes for each of its own, but is still charged 128: the generator of series parses it and builds an automaton.
So a storage node of 64 MiB refuses a list of more than about 70 KiB, and says what it would need.
