# Exports on full cores delay writes

**Class:** promise. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Where exports use all cores, writes can wait for seconds, and small queries for 0.7 s.

**Cause.** Exports start at full speed, and do not yield to late queries.

In the simulation, calls take 6 times as long over an export's first 3 s, and small queries 17 times as long throughout. The aim is 1.75. The promise had been withdrawn from the README, and stands there again.

**Fix.** [Stricter paces](../yielding-to-late-writes.md#three-more-attempts) and [shorter targets](writes-slow-down-beside-many-exporting-servers.md) had failed. Now [the scheduler decides](../bulk-work-at-low-priority.md): tasks run in processes of low priority, and other long streams yield the core.

**Test.** `TestWritesComeFirstFromAnExportsStart` and `TestSmallQueriesComeBeforeAnExport`. They were simulations of the pace, which had no scheduler. They now run a real cluster on one core, with the same limit of 1.75 for in-cluster exports. [Other exports](some-bulk-work-still-delays-writes.md) do not yet meet it.
