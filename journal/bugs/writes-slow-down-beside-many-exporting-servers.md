# Writes and small queries slow down beside many exporting servers

**Class:** promise. **State:** fixed for writes.

**Found by** the model that ran [the night in a bucket](../the-night-in-a-bucket.md).

**How it shows.** Beside an in-cluster export on 800 crowded shards, writes fell from 16 to 9 million samples a second, and a small query went from 63 to 571 ms.
[The bound on the bytes in flight](../a-bound-on-the-bytes-in-flight.md) gave the writes their rate back, but that query still takes two to three times as long. In the simulation, where cores are the limit,
others take 1.6 times as long beside one exporting server, 2.5 beside 8, and 4.8 beside 64. The aim is 1.75. A scan that finds little is not held back at all, and the probes that set the bound do not pass the queues of disks.

**Cause.** Each server's target for the delay rises as its bound falls, so that servers share a queue evenly. Many servers with small bounds then tolerate a long queue together.

**Fix.** The servers that take writes [say when those are late](../yielding-to-late-writes.md), and all exporting servers then slow down by the same share. Calls take 1.3, 1.5 and 1.6 times as long in those three cases.
Small queries have no such signal, and [what a night costs them](../../docs/performance.md) is a stated miss.

**Test.** `TestResultsTakeWhatWritesLeaveOfTheCores` in `internal/link/inflight`. Its calls take 10 ms on idle cores, where the old test's took 1: a call that is under 20 ms late now holds nothing back, on purpose.
