# Steady tests of priority

**Problem.** Two tests hold that a write takes at most 1.75 times as long beside an export, on a cluster that has one core. They failed in CI at 1.79, on sound code. An audit by another model found three faults in them.

- The client read the nodes' CPU clocks from another core. While it waited to be scheduled, that clock stood still in an idle cluster, but ran on beside an export. So a busy machine counted, and only against the export.
- Each side was one window, and a core's speed drifts by half with what its sibling thread runs. A later change hid that by taking the slower of two baselines.
- The workload had been eased together with the limit, and only the limit had come back. No test saw an export's start, or checked that it was still reading.

## Options

| | Verdict |
|---|---|
| Read the clock inside the root | It takes code in the product that only a test uses. |
| Drop the samples in which the client waited for a core | On a busy machine none would be left. |
| Hold and release one export for paired windows | An aggregate sends nothing that a client could hold back. |
| **A client on the cluster's own core, and a new export for each pair** | Chosen. The client is one more hop, alike on both sides, and every window has an export's start. |

A proxy begins the window just before the export's first request that reads. Each case has eleven pairs. The median of their ratios is bounded twice: for a window's median wait, and for its mean. A pair counts only if the export has read samples and is still running.

## What they measure

These are the ratios for the mean wait, from two to 36 runs of seven pairs each. Other work kept the machine's load between 100 and 230 on 32 cores.

| Beside | An export in the cluster | An aggregate | An export through the root | Eight workers |
|---|---|---|---|---|
| Writes of 10,000 samples | 0.97 to 1.05 | 1.08 to 1.22 | 1.36 to 1.72; **1.88** | 1.27 to 1.49 |
| Writes of 2,000 | 1.00 to 1.14 | 1.22 to 1.31 | **1.87 to 1.94** | 1.63 to 1.66; **1.86** |
| 96 such writers | 0.99 to 1.05 | 1.24 to 1.25 | 1.30 | 1.59 to 1.65; **2.04** |
| Queries of 5,000 series | 1.11 to 1.13 | 1.44 to 1.63; **1.81** | **1.93 to 2.31** | **1.78** |
| Queries of 100 | 1.07 to 1.20 | 1.47 to 1.61; **1.82** | **2.85 to 2.96** | **2.14** |
| 96 such viewers | 0.96 to 1.11 | 1.15 to 1.23 | 1.21 to 1.29 | **2.00** |

The bold figures for eight workers, and that of 1.82, are from a first version, whose windows were shorter. That of 1.81 came once in a run of CI beside other work, and the case moved only then. Such a query takes about half of a stream's head start, so we suspect that on a slow core it passes for bulk work itself. Each case with a bold figure is [an open bug](bugs/some-bulk-work-still-delays-writes.md). They share one expected failure, since a case near the limit would pass as often by chance as the old tests failed.

Without yields, large writes beside an aggregate take 2.7 to 3.0 times as long. Without low priority, those beside eight workers take 7.3 times. Both mutants run in CI. Another model, which checked these tests, found two weak points: the crowd of viewers passes even with both mutants, and one mark hides a regression among the cases that share it.

**We took large writes beside an export through the root for sound, and were wrong.** They had passed in over 40 runs, with a thin margin. Then they took 1.79 times as long at the median, and 1.88 at the mean, in a run of CI that had other work beside it. That is the very case for which the old tests had failed, so the system was at fault too. It is now expected to fail, and so is the case that was next nearest to the limit. No test holds a lone write to 1.75 beside such an export any more; only the crowds are. CI runs this package apart from the others.

## What we tried on the system

Each ran on windows of 0.6 s beside an export through the root, once or twice. The figures are for the median wait.

| | Writes of 10,000 | Of 2,000 | Queries of 100 | Of 5,000 | The export, million samples a second |
|---|---|---|---|---|---|
| As it is | 1.35 to 1.44 | 1.56 | 2.05 | 2.87 | 43 to 47 |
| Slices of 120 µs, not 250 | 1.76 | 1.47 | 1.79 | | |
| A head start of 10 ms, not 50 and 250 | 1.23 to 1.32 | 1.35 | 1.46 | 6.40 | 35 to 36 |
| That, and pauses of 3 ms | 1.20 to 1.27 | 1.39 | 1.37 | | 30 to 31 |

A short head start helps, but a query of 5,000 series then passes for bulk work. So we took it only from streams that end at a key, as the parts of a large job do. **That gained nothing:** 1.46 to 1.66 for the mean, against 1.36 to 1.60, in twelve runs each. We had also expected longer windows to dilute the start, and they hardly did. None of these changes was kept. The lead is to tell each stream whether it is bulk work, in place of any timer.
