# What a small node can hold

The ledger is only as good as its estimates, and Go's memory limit is soft. `internal/e2e/memory` puts six loads on nodes capped at 64 MiB,
alone and then all together. Writing it found two ways to pass the cap.

## One core for each 16 MiB

Each load passed alone, but together they had the root killed, three times in three, on a machine with 32 cores. We suspected the bodies of large writes, which are allocated
whole. The collector's trace showed more: of a limit of 48 MB, the runtime left only 28 as the heap's goal, and in the last cycle the heap grew from 31 to 51 MB while it was being marked.
Both grow with the number of cores: each has its own caches and pooled buffers, and each can allocate while the collector runs.

| Option | Outcome |
|---|---|
| All 32 cores | Killed in 3 runs of 3. The flood of writes alone peaked at 44 to 59 MiB. |
| **A core for each 16 MiB, so 4** | Peaks of 48 to 50 MiB in 4 runs of 4. A node of 512 MiB still uses 32 cores. |
| Collect before each large allocation | Not built. It would cover write bodies, and not the garbage of parsing selectors. |
| A smaller ledger | Not built. It would lower every limit, on machines with few cores too. |

At full size, all loads together killed no node in three runs on a busy machine. The root peaked at 53 to 56 MiB, and a storage node at 48, 55 and 63.
The 63 is not explained: in the run that was traced, no heap passed 36 MB.

Only the last run passed, because overload is not fair. A refused client keeps no place in a queue, so one of 40 costly queries, or of 32 writers of 9 MiB,
can be refused for over two minutes while its like get through. The test gives each of those two crowds one limit of time, and every other request its own.

## A regular expression costs what it compiles to

A selector was charged 128 bytes for each byte of its expressions. Measuring the heap showed that short ones can be the costliest:

| Expression | Held | Was charged | Why |
|---|---|---|---|
| `([0-4]?[0-8]?){800}` | 213 KB | 7 KB | Counted repeats are spelled out. |
| `\pL{900}x` | 7.4 MB | 5 KB | In a program of under 1,000 instructions, package regexp copies a class's table into each. |
| `[a-p][a-p]` and 5,000 letters | 1.6 MB | 0.6 MB | Prometheus lists up to 256 strings that match. |

Charging every expression the worst case would let only a few queries onto a small node, and compiling in order to measure is the very allocation to avoid.
So `selector.Expand` estimates the growth from the syntax tree. A request may have 2 MiB of it, which roots and storage nodes reserve before they compile.
The estimate follows two libraries' internals, so a test compares it with the heap for 27 expressions, and will tell when they change.

A plain list of names holds only 3 to 8 bytes for each of its own, but is still charged 128: the generator of series parses it and builds an automaton.
So a storage node of 64 MiB refuses a list of more than about 70 KiB, and says what it would need.
