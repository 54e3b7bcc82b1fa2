# A lost block at an election stops the shard

**Class:** promise. **State:** open.

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two logs each lose a block that has an election in it, in different places. The third is whole, yet the shard waits for an override. A log's first or last block does the same. No sample is lost.

**Cause.** `bridgeGap` needs the term of each missing entry, and gives up where the term changes. That log then ends at the gap, and two disks count as lost.

**Fix.** None was tried. The log's state would have to record where terms begin, as it does for rosters, or a peer would have to supply them.

**Test.** `TestLogsThatEachLoseAnElectionMendEachOther` is expected to fail.
