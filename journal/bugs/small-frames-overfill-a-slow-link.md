# Small frames overfill a slow link

**Class:** promise. **State:** open.

**Found by** a simulation that failed in about one run of twelve: 15 of 200, and 15 of 178 on commit e0a4cc4b.

**How it showed.** Four simulated machines with links of 125 Mbit/s had no fault. Yet an export paused for up to 0.42 s, where the aim is 0.25, and its servers suspected 7 to 36 sound nodes. Every answer was right.

**Cause.** The leaves' frames stay below the size that [waits in line](../a-bound-on-the-bytes-in-flight.md). But putting every grant in line changes nothing: the queues still reach 0.3 s. There are four more causes.

- A leaf uses little of its bound, which shrinks by at most 9% a sample, and so never comes to hold anything back.
- The bound follows the least of four delays, and one sender in four is on the same machine.
- A grant stops counting after 100 ms, while its frames still stand in the queue.
- One frame in a queue can probably decide the trial of a spare, whose loser is blamed as slow.

**Fix.** None yet. We tried these together. A run's small grants wait in line once it has received 640 KiB, and count for as much longer as the queue is. A delay over 40 ms drops up to half of an unused bound, and one over 80 ms passes the filter.
While probes to two machines meet queues of 20 ms, nobody is blamed as slow, and silence takes one more tick.

Over 1,118 simulated exports, the longest queue of one then averaged 94 ms, the longest pause was 231 ms, no node was taken for silent, and the exports took no longer.
But ten sound nodes were still blamed as slow, and `TestAnExportHasNoPauseUntilWritesAreLate` failed in one run of 24, with a pause of 141 ms. So we left the change out.
A smaller first bound, and counting small frames several times, left queues of over 0.2 s. Longer leases for all frames, and trimming a bound that is in use, left links idle behind cold disks.

Since servers [learn how late answers come](../learning-how-late-answers-come.md), about five simulated clusters in six get through, where one in twelve did. The others still blame one or two sound nodes, or pause for 0.28 s.

**Test.** The expected failure `TestSmallFramesDoNotOverfillASlowLink`. The limit on the pause has moved there from `TestAnExportHasNoPauseUntilWritesAreLate`, so nothing enforces it until this is fixed.
