# Writes and small queries slow down beside many exporting servers

**Class:** promise. **State:** fixed.

**Found by** the model that ran [the night in a bucket](../the-night-in-a-bucket.md).

**How it shows.** Beside an in-cluster export on 800 crowded shards, writes fell from 16 to 9 million samples a second, and a small query went from 63 to 571 ms.
[The bound on the bytes in flight](../a-bound-on-the-bytes-in-flight.md) gave the writes their rate back, but that query still takes two to three times as long. In the simulation, where cores are the limit,
others take 1.6 times as long beside one exporting server, 2.5 beside 8, and 4.8 beside 64. The aim is 1.75. A scan that finds little is not held back at all, and the probes that set the bound do not pass the queues of disks.

**Cause.** Each server's target for the delay rises as its bound falls, so that servers share a queue evenly. Many servers with small bounds then tolerate a long queue together.

**A first fix** helped only calls of 10 ms or so. The servers that take writes [say when those are late](../yielding-to-late-writes.md), and all exporting servers then slow down by the same share. Calls take 1.3, 1.5 and 1.6 times as long in those three cases.
Small queries have [no such signal](exports-on-full-cores-delay-writes.md).

The first test had calls of 1 ms, which take 5.6 times as long beside 64 servers, since a call that is under 20 ms late holds nothing back. We tried three rules in the simulation:

| Rule | Result |
|---|---|
| A call is late at 1.5 times its usual time | That test passes. But writes then leave links only 0.31 to 0.81 full, and light ones cost an export a third of the cores. |
| The queue's target is always 2 ms | The calls still take 5.5 times as long, and a path of 150 ms is 0.03 full. |
| The first rule, with a target of 1 ms | That test passes. Beside writes, four links of five miss their aim for the queue or for the rate. |

Lateness cannot tell a link's queue, which a slightly lower rate would empty, from busy cores.

**Fix.** The two are now [dealt with apart](../bulk-work-at-low-priority.md). The scheduler divides the cores. On links, the target beside writes is 0.4 ms, plus the path's own jitter and an eighth of its round trip.

**Test.** `TestBesideWritesTheQueueIsShort`, with its limits unchanged. `TestWritesComeFirstBesideManyExportingServers` now runs real workers on one core.
