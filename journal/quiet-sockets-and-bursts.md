Replaced by [A root that uses its cores](a-root-that-uses-its-cores.md) in its last section, on the root's merge. The rest holds.

# Quiet sockets, and credit in bursts

## The problem

After [the first round](a-crowded-machine.md), the nightly export was no faster than the baseline, and the query tiers and the client took 16 to 20 ns a sample against an aim of 11.
A leaf's profile was still wake-ups and system calls, with its merge far behind. Two things wake a thread that has nothing to do:

- Every ordinary system call wakes Go's monitor thread, which then polls until the process is idle again. Timer slack had only made those polls rarer.
- Every grant of credit wakes the sender, and grants went by the frame.

The first round had also shown that a quarter-size tree on 8 cores predicts badly. So this one used half the tree, with 10 million series on 16 cores, and confirmed the result at full size.

## What was tried

CPU is in ns a sample, over all roles and the client. Most rows are one or two runs, and runs differ by about 4%.

| Change | CPU | Seconds | Kept |
|---|---|---|---|
| None | 16.45 | 15.2 | |
| Raw system calls on links. The storage nodes' context switches fell from 2.2 to 0.8 million. | 14.99 | 13.9 | Yes |
| Credit in bursts of a third of the window | 15.07 | | Yes |
| Both | 14.0 | 13.0 | |
| Both, and frames of 128 KiB, not 256 | 13.75 | 13.0 | Yes |
| Both, and frames of 512 KiB | 13.83 | | No |
| Frames of 1 MiB alone | 15.7 | | No: twice the memory |
| Bursts of an eighth | 7% worse than a third | | No |
| Profile-guided optimisation | 13.49 | 13.0 | No: within the noise |
| Huge pages; Reno for BBR; more unsent bytes in the kernel; a horizon of 250 ms | no gain | | No |

The frames' CRC-32C runs at 32 GB/s and XXH3 at 120, on hot data. By calculation a swap saves 1.5%, so it was not built.

At full size, three runs each in turn on an older EPYC, these and the [smaller windows](flat-memory.md) took the export from 62.3 s (61.9 to 73.9) to 45.8 (44.9 to 51.9), and the tiers and the client from 20.4 ns to 14.3.
Two later rounds against the baseline commit gave ratios of 0.60 and 0.79, mostly because the baseline's own time ranged from 53 to 77 s.

## Raw calls without losing preemption

We had rejected raw calls because the monitor also preempts long work and polls the network, so a scan on one processor would never see its cancellation. The way out is that only long work needs it.
`quiet.Attend` makes one ordinary call if no socket has woken its reader for 10 ms, and every loop that may compute for long calls it. With `GOMAXPROCS=1`, CPU use stops within 60 ms of a hang-up.
Links under TLS keep ordinary calls, so they gain only from the bursts.

## Bursts, the second time

Bursts had failed three simulations before. The mistake was to use them in every window. In one that is still growing, a late grant is a late doubling; in a small one, lumpy traffic
looks like a slow node (25 fruitless trials against 16). They now begin only when frames are at their largest and the window has turned over twice. A burst is at most 1 MiB, so a long link stays full.

The wrong guess was that larger frames are what saves CPU. They had only been saving grants: once grants went in bursts, 128 KiB was as cheap as 512, at less memory.

## The next limit is the root's merge

[A root that uses its cores](a-root-that-uses-its-cores.md) has since removed this limit.

With the tiers this cheap, a fast machine has idle cores again: 24 to 26 of 32 are busy. The root's one merging goroutine then runs nine tenths of the time, and `--parallel 2` fills the machine.
Half of that goroutine's time is copying records, which have gone cold in their windows. Loading 8 KiB of each frame ahead of the merge halved the copy, and cost as much itself: 36.4 s against 32.8 to 35.3.
It is in "Try loading frames into the cache ahead of the merge". A true prefetch needs assembly, and sending records from their input frames would tie each input's credit to the client; neither was built.
