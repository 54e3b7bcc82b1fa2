# Exports on full cores delay writes

**Class:** promise. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** Where exports use all cores, writes can wait for seconds, and small queries for 0.7 s.

**Cause.** Exports start at full speed, and do not yield to late queries.

In the simulation, calls take 6 times as long over an export's first 3 s, and small queries 17 times as long throughout. The aim is 1.75. The promise had been withdrawn from the README, and stands there again.

**Fix.** None. [Stricter paces](../yielding-to-late-writes.md#three-more-attempts) and [shorter targets](writes-slow-down-beside-many-exporting-servers.md) have failed. A signal for late queries was not built.

A lead: an answer that says "late for 0 ms" reaches the limiter as "late until the probe left". So real servers always use the short target and its filter, which were meant for the minute after late writes, while the simulation of `link/inflight` uses them only then.
With them always on, that simulation fills a link to only 0.43 behind disks of 300 ms, where 0.6 is the aim. We left it, since ending it would lengthen the queues in which writes and small queries stand.

**Test.** The expected failures `TestWritesComeFirstFromAnExportsStart` and `TestSmallQueriesComeBeforeAnExport`.
