# 2,841 processes on 32 cores

## The problem

A bare model of the data path, with no selectors, spares, ledger or caps, exports the nightly 43 billion samples in 55 s at 29 ns a sample,
and leaves 9 of 32 cores idle. Sluice was to take at most 1.1 times as long, with at most 11 ns in the query tiers and the client.

## What moved it

Most runs here were at a quarter of the size on 8 cores, one run each, where machines and runs differ by up to 30%. Figures are ns a sample.

| Step | Storage | Tiers and client | Note |
|---|---|---|---|
| The bare model, on the same machines | 19.2, 20.0 | 9.3, 10.4 | |
| First whole tree | 15.6 to 21.5 | 13.2 to 16.4 | The [generator](generated-series.md) and the codec were already faster than the model's. |
| Timer slack of 1 ms, same machine before and after | 17.6 to 12.8 | 14.3 to 10.3 | |
| [Smaller windows, one frame size](windows-that-follow-the-reader.md) | 11.9 | 10.2 | A third of the memory. |

The profile of a leaf was 24% zeroing of pages and 20% context switches, with its own merge under 3%. A leaf switched 300 times a second to move about 40
frames. The cause is Go's monitor thread: each time that a process wakes, it polls every 20 µs, some 60 times before it backs off. Two cures were open:

- **Raw system calls** on the links never wake it. But then nothing preempts a long scan on one processor, so cancellations would go unread. Not built.
- **Timer slack** lets Linux round those sleeps up to 1 ms. It is one line in the launcher, and applies only to crowded machines. Chosen. 4 ms was no clearly better.

## The idle cores

Sluice keeps 29 to 31 cores busy, where the model keeps 23 to 25. Three things differ, and we did not measure them apart:

- The model's windows are a fixed 16 frames, refilled by halves. Ours hold half a second of each input's own rate, and are refilled by the frame, so inputs do not all run dry together.
- The model's root merges, checksums and writes on one goroutine. Ours reads, merges and writes on different ones, and the client adds connections when it waits.
- A node that the scheduler passes over is raced by its spare.

Busy cores are slower cores: the same code costs about a third more when all are in use. That is part of why the tiers miss their 11 ns while the wall time is well ahead.

## What failed

- **The gain did not carry over.** At full size on 32 cores, the finished commit took 65.6 s against the baseline's 67.0, and 46.4 ns a sample against 48.0. Storage gained 2 ns, and the
  query tiers nothing. So the single runs on 8 cores overstated timer slack, or the smaller frames gave its gain back; the two were not timed apart at full size. [The next round](quiet-sockets-and-bursts.md) built both of the cures that this one had dropped.
- **Credit in bursts** (four frames or half the window), to halve the wake-ups. It slowed the growth of windows and made traffic lumpier. Three simulations failed: a small
  query beside fifty exports took up to 13.5 ms against 9.6, healthy nodes were blamed, and large records cost 115 round trips against a limit of 100. It is in
  "Grant credit in bursts, and fill frames for longer", and was taken out in the next commit.
- **A 10 s stall in 4 of 10 exports** looked like a noisy machine, because the trailers were right. A heartbeat could overtake the frame that it announced, and
  the client then waited behind it until it gave up and resumed. Only a timeline of idle CPU showed it.
- **Timing on a shared machine.** With other work running, the same export took 157 s and 48 s, and its CPU a sample differed by a third.
