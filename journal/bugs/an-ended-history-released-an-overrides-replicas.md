# An ended history released an override's replicas

**Class:** loss. **State:** fixed; cbf88cf3 has it.

**Found by** an independent tester (a model), on real processes.

**How it showed.** An operator took a shard's voters for dead that were only cut off, and overrode it on two former replicas. Those confirmed 100 writes. When the partition ended they erased their disks, in some runs, and exports were complete without the writes.

**Cause.** Layouts spread by revision, also between forked maps. The two took a layout in which they had no seats, and the voters of the ended history released them, since the founding was the same.

**Fix.** Those voters cannot give [the proof](../proof-before-erasing.md). That alone would save the disks, and leave the exports wrong. So a replica that still serves, beside none of the voters that it asks, tells them the time of its override. A voter that knows of none so late halts, and releases nobody. An operator then chooses a side.

**Test.** `TestVotersHaltWhenTheyHearThatAnOverrideServesTheirShardElsewhere` in `internal/storage/replica`.

**Cost.** The shard is down until that choice. Before the two sides meet, each still answers by itself. If the override's layout wins, the other side's disks are set aside, and the shard goes on.
