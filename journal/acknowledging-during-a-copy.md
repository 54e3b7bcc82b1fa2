# Acknowledging writes during a copy

**Problem.** C is being refilled from A, and B dies. Writes stand until the copy ends: 27 s for 169 MiB at 50 Mbit/s, and by calculation up to 83 minutes for a full node at 100 MB/s. An override of damage stops a shard for the same reason.

**The attempt** is the commit "Let an empty replica acknowledge writes during its copy". An empty replica begins its log at its peer's base, recovers, acknowledges and may stand in. It does not lead, and counts as lost until its store has come. That took eight lines.

| | Before | With it |
|---|---|---|
| Writes stand, on real processes | 27 s | 3.3 s |
| Reads stand (by reading: C has no store to show) | the whole copy | the whole copy |

It passed 20,000 random walks, and all but one line of it 200 schedules of one shard and 60 of healing.

**Why it was taken out.** Those tests excuse a shard in which two replicas say that they are lost, and that is just the state which it adds. Let D be a spare, and let B only be rebooting:

1. A pairs with D, which has a log and no store. They confirm writes.
2. A's disk fails. That is the one bad disk which a shard must outlast.
3. B returns. Today A recovers from B, with no loss and no operator. With the attempt, both voters are lost. An override keeps D's log only if a store of its history reaches it.

So a 204 would no longer mean two usable copies. The gain is small beside that. At an assumed 575 copies a year and 0.34 long outages a machine, the other peer fails during a copy about once in 30 years. Its restarts meet a copy more often, and cost seconds.

**What would make it sound.** B's store and D's log together do hold everything. A recovery that joins them, with a rule that B's disk counts as a member's until D is whole, would keep the promise. It needs its own proof, and walks that do not excuse this state.

Meanwhile [a copy that its shard waits for](copies-that-yield.md) runs at full speed, and its learner votes at once when it ends.
