Replaced by [Yielding to late writes](yielding-to-late-writes.md) in its second target and its pace. The rest holds.

# A bound on the bytes in flight

**Problem.** On [the reference night](the-roofline-of-the-night.md), commit 3d8839f took 25 s where plain TCP moved its bytes in 7.4, and a third of the cores were idle. Beside writes it took 93 s, and a query for one device
still took 237 ms instead of 31. A task merges 1,600 streams, and each sized its own window by its own rate. So each looked like a slow reader: frames had 32 KiB or less, a scan was parked and opened again
51 times, and storage spent 28 ns a sample. The [brake](exports-yield.md) acted only at the top, made frames smaller still, and gave each of 32 workers a least rate of its own.

Large windows alone are no cure. A task then grants 300 MiB at once, which is a second of its link. An earlier prototype, on a fleet where the night took 33 s, showed both halves:

| Prototype | Alone, s | Beside writes, s | Writes' 99th percentile, against none |
|---|---|---|---|
| Large windows, no brake | 28 to 30 | 42 | 3.5 times |
| The same, with workers in the kernel's idle class | | 43 to 47 | 4.2 times |
| Large windows, at most 48 frames in flight | 19 | 41 | 3.3 times |
| The same, with 12 frames and no leak past the bound | 23, with 16 frames | 41 | unchanged |

So a window mixes two quantities, the memory and the bytes in flight, and no fixed bound suits both cases. Figures below are single runs on 24 machines of 8 cores unless they say otherwise, and runs differ by about 0.5 s.

## The mechanism

A task's inputs get their whole window at once, as part of the task's floor: 512 KiB for data where memory allows, and 128 KiB for a witness. Their scans stay open for 5 s without credit, not 0.5.
A leaf that sees a large first grant does the same for its own inputs, so the protocol needed no change. All grants of frames from 64 KiB then pass one line in each process.

| Question | Options | Choice |
|---|---|---|
| What shows the queue? | A grant's own round trip includes the sender's disk, so a cold disk would shrink the bound that should grow. Calls to a panel need links and wake-ups of their own. | A probe that leaves with a grant, at most every 5 ms. The link's reader answers it, and the process is awake anyway. |
| Against what? | The brake paused for a baseline, 0.3 s in every 4.8, even beside light writes. | The link's shortest round trip, as in LEDBAT. There is no pause. |
| One target, or two? | A target that fills the link (12 ms measured) is far too long for a query that fans out to all nodes. | Two. The probe's answer says whether its node has served a write or small query in the last second, and each tier passes that up. Without such work, nothing yields. |
| How do servers share a queue? | With one fixed target, the server with the longest delay loses everything. | The target falls with the square root of the bound, as in Swift. Delay that the export doesn't cause then slows it by degrees. |
| Where cores are the limit? | On loopback even one grant at a time takes all cores. | While it yields, a whole bound takes at least 20 ms. |
| In which order? | Forecasting by keys needs the merge's heads. | In order of arrival, which is the order in which the merge emptied the frames. The one input that it waits for goes first. After the first frames, the merge waited for 4% of its time. |

## What each change gave

| Change, in order | Night, s | Storage, ns | Workers, ns | Links, GB |
|---|---|---|---|---|
| Commit 3d8839f | 25.2 | 28.4 | 19.3 | 79.9 |
| Large windows, open scans, the line, and data from a replica on the worker's own machine | 14.2 | 9.9 | 15.3 | 76.5 |
| [Ranges in rounds, one task a machine](ranges-in-rounds.md), and one frame from each input first | 12.7 | 9.0 | 15.5 | 69.6 |
| The same, with the whole window first | 13.3 | 9.0 | 15.8 | 71.8 |
| [A CRC for MD5](a-crc-where-the-store-checks-it.md) | 12.7 to 13.9 | 9.6 | 12.9 | 71.3 |
| 8 threads for a crowded mid, not 4 | 12.2 | 9.3 | 12.9 | 71.7 |
| Cheaper scans, new Parquet pages, and keys compared in the merge's own memory | 11.9 | 7.5 | 12.2 | 71.1 |
| The merge leaves its copies to other cores | 11.5 | 7.6 | 12.5 | 72.3 |
| 6 encoders, not 4 | 10.7 to 11.0 | 7.3 | 12.1 | 70.3 |
| Heads compressed between machines, by S2 | 10.7 to 10.8 | 8.5 | 12.6 | 61.6 |

Compressed heads gained no time on these machines, whose cores were the limit. They stay for fleets whose links are: another one's were half as fast. We first wrote that with S2 (commit "Compress the heads of records between machines"),
and then found that [the packing for clients](packed-frames.md) is smaller and needs no scratch space.

## Beside writes

Senders wrote 12.5 million samples a second. Waits are those of the median sender, and a query asks for one device's hour. Each ratio is against a run without an export, minutes apart.

| | Night, s | Writes' median | 99th percentile | Query |
|---|---|---|---|---|
| Commit 3d8839f | 93 | 1.24 | 3.0 | 7.7 |
| A target of 2 ms and two round trips | 23 | 1.13 | 2.0 | 3.7 |
| A fixed 105 MB/s for each worker | 32 | 1.05 | 1.4 | 2.5 |
| The same, with 8 threads in a worker | 33 | 1.08 | 1.35 | 2.4 |
| The same, with one encoder | 35 | 1.03 | 2.2 | 1.9 |
| **A target of 1 ms and one round trip, and a late sample weighs up to three** | 27 | 1.09 | 1.7 | 2.0 |
| The same, with encoders in the kernel's idle class | 30 | 1.07 | 2.0 | 2.0 |
| The same, with two encoders | 30 | 1.08 | 1.4 | 1.7 |

**The query misses its aim of 1.2 times, and of 1.5 where cores are the limit.** It wakes 2,040 processes and waits for the last, so it is a burst of CPU on every machine, and runs on what is idle.
Writes alone left about 5 of 8 cores idle, and beside the export 2.5 were: hence twice as long. A steady rate gave no less than the controller, so the cause is not bursts.
Encoders are only a third of the export's CPU, so their class or number changes little, and the rest is scans, ciphers and the network's tunnel. Only a slower night would meet the aim.

On one machine of 8 cores, with 12 shards and 700,000 samples a second (`sluice-bench priority`, two runs each):

| Target, and the weight of a late sample | Export, s (1 alone) | Writes' median | 99th percentile | Ten series |
|---|---|---|---|---|
| The brake | 10.7, 11.3 | 1.7, 2.3 | 1.9, 2.3 | 1.7, 2.2 |
| 2 ms, 1 | 3.0, 5.1 | 1.6, 1.8 | 1.9, 3.0 | 1.9, 2.4 |
| 1 ms, 1 | 4.8, 6.4 | 1.3, 1.5 | 1.8, 2.0 | 1.3, 1.7 |
| 0.5 ms, 1 | 4.8, 10.3 | 1.2, 1.4 | 1.7, 2.0 | 1.3, 1.5 |
| **1 ms, 3** | 3.5, 6.5 | 1.3, 1.3 | 1.6, 1.8 | 1.6, 1.7 |

Beside 20,000 samples a second, that export took 2.0 s with either mechanism. But on 20 cores it took 1.2 to 2.5 s, where the brake took 1.0 to 1.5. At such rates the target had fallen to 0.45 ms, which is
what a probe waits behind the frames of its own link, and that holds up nobody else. A least target of 0.75 ms cured it, but more than doubled the queue of a simulated 10 Gbit/s link. It now applies only to a probe that such frames came ahead of: 1.1 to 1.2 s.
With only 4 shards on 32 cores, that took the export from 3.8 s to 2.9, but **the brake's was 1.6.** A longer target would close the gap, and the table above shows what that costs heavier writes.

Fleets with longer round trips get a longer target, and yield less. On the fleet of the [final figures](figures-of-earlier-releases.md#the-real-night), at 2 ms, the query took 2.9 times as long. On 48 machines at 3 ms, beside 25 million samples a second:

| The target has this much of a round trip | Night, s | Writes' median | 99th percentile | Query |
|---|---|---|---|---|
| **One** | 16 | 1.2 | 1.9 | 2.3 |
| A quarter | 27 | 1.15 | 4.0 | 2.8 |
| None | 29 | 1.06 | 4.3 | 1.5 |

In the last two, all senders had the same long waits, and many tasks were raced. We did not find out whether the export caused that, so the target stayed.

In about half of such runs the slowest small query took 70 to 140 ms, against 40 to 60 with the brake. Traces show single nodes that stall, and no standing queue. We suspect the kernel's scheduler, or BBR's pacing, and have shown neither. In two short runs each, the slowest took 14 and 16 ms with BBR, and 9 and 10 with Reno.

## What the simulation says against it

`go test ./internal/link/inflight -v` has links with queues. From 100 Mbit/s to 10 Gbit/s, one task fills them, and beside writes their queue is 0.2 to 3.8 ms. It also pins these weaknesses:

- **The brake's hard case is worse now.** With a service of 1 ms and writes at two thirds of the cores, others take 1.6 times as long beside one exporting server, 2.5 beside 8, and **4.8 beside 64**. The brake gave 2.3, and the aim is 1.75.
  There the writes' own delay is above the target. A target that stops rising as the bound falls gave 2.3, and with a shorter one 2.0. But those only sit at the least bound, and on a busy fleet that would
  make the night last half an hour. We kept the night. A least bound of 256 KiB gave 14, which is why it is 64.
- **A path of 150 ms between servers fills slowly:** 38% after 5 s, and 76% after 12. Grants leave in bursts there, so probes are few. Weighing each sample by its gap gave 50%, and a queue six times as long.
- **A latecomer** whose handshakes all met a standing queue takes four times its share, as in LEDBAT.
- **A slow machine's own queue can grow to seconds,** since a grant stops counting after 100 ms. [The roll call](a-roll-call-for-a-lost-machine.md) takes the streams off it first, if there is another replica.

## Wrong guesses

- That a first frame of 64 KiB would start the merge sooner. It did, but the sender waits for credit for a whole frame, so a window of 256 KiB then held one frame, and the night took 34 s.
- That two tasks on a machine would hide each other's start. With two in a process it took 14.0 s against 13.1, and with 40 tasks 12.5 against 10.8. Machines stayed at 5.7 busy cores either way, and the further scans cost storage a third more.
- That a larger bound would fill the links better. Three and four times the target gave the same time or worse, and more false alarms. A third of it was slower too.
- That only streams with large frames need probes. A leaf of a wide tree has none, so a root never heard of writes. Small grants now carry a probe five times a second.
