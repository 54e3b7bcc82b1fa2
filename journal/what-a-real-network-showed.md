Replaced by [Stuck frames and slow links](stuck-frames-and-slow-links.md) and [What TLS costs](what-tls-costs.md) in the two sections that say so.

# What a real network showed

The full tree ran on 40 machines at the first attempt, and at the rate of the client's link. [Performance](figures-of-earlier-releases.md#on-separate-machines) has
the figures. Two findings have their own entries: [unequal parts](splitting-an-export.md#bytes-not-series) and
[the links of a write](a-fleet-ten-times-as-large.md#what-working-this-out-found).

## A round trip for each input

Exports that began or resumed among full floats crawled at 1 MB/s for two seconds. A day of such a series is 9 KB, which takes the whole of an input's least
window. The next record could be sent only once that one was consumed, which is just when the merge needs it. So each input in turn held up the tree for a round trip.
Loopback had hidden it. In a simulation of 200 shards at 20 ms, 36 MB took 4.6 s in such records and 0.9 s in small ones.

| Option | Verdict |
|---|---|
| Double the least window | Doubles what every slow reader must be admitted with. |
| Grow when a large frame is consumed | Too late by one round trip for each input. |
| **Borrow room for one more when a large frame is begun** | 1.07 s in the simulation. On the machines, the second second ran at 57 to 340 MB/s, where it had been 0 to 310. |

## Lost packets on the client's connections

Replaced by [Stuck frames and slow links](stuck-frames-and-slow-links.md).

With twelve connections, the root sent up to a fifth of its bytes twice: they overflow the link. When a packet is lost twice, TCP's back-off pauses the export for about 0.7 s.
If it stays stuck, the client asks again. Every pause above 1 s came in a run where that happened, with or without a fault.

We tried giving up four connections after each wait of 180 ms (the commit "Try giving up stripes after a stall"). Over eight parts each, on the same machines, the mean of the
longest pauses fell from 0.45 to 0.39 s, but the mean time rose from 27 to 32 s, since four connections at times carried only 125 MB/s. We kept the rate.

The opposite, keeping all twelve without a trial, gave a mean of 31 s against 33 s over 16 parts each, and pauses of 0.51 against 0.60 s. That is within the noise of these links, so
nothing changed; but the trials have yet to show that they pay. Not tried: sending a stuck connection's frame again on another, which would spare the client from asking again.

## A wrong guess: TLS's small writes

Replaced by [What TLS costs](what-tls-costs.md).

Go's TLS makes a system call for each 16 KiB record, and we expected to need a buffer below it. But a root at about 400 MB/s used 0.7 of its 8 cores, under a tenth of that
below TLS's writes, and the kernel joined the records into packets of 50 KB. We left it.
