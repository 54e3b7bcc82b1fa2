# A machine that was cut off stalled two roots' writes for 10 s

**Class:** hang. **State:** closed, since nothing reproduces it after three fixes that fit.

**Found by** a model that ran faults on a fleet, beside five exports.

**How it showed.** Once: every shard had a new leader within a second, but two of five roots held writes for 10 s. [The run](../leaders-that-move.md) has the figures.

**Cause.** Unknown. [Two causes](../a-relay-to-a-dead-leader.md) that fit were fixed then, and [a third](a-deposed-leader-pins-the-route.md) since.

**Fix.** None. We tried 60 simulated schedules under a steady sender, with syncs of up to 50 ms and messages of up to 91 ms. Each cut off the leader, or a follower just after the server had had to reach the leader through a relay, for 15 s, and then let it return.
The worst write took 1.02 s. The simulation has no shortage of processors, which one of the two roots had.

We then ran real processes in six network namespaces of one 32-core host (load 30 to 79): 12 shards, 6 leaves, 2 mids and 5 roots, each root with three senders of 2,000 samples and an export in a loop.
Each machine in turn lost all TCP for 13 s, twice, with 2 to 4 leaders on it. Of 19,816 writes through the other machines, none failed, and the worst took 0.79 s. The fleet had 800 shards, which we did not try again.

**Test.** None, since no case fails.
