# A replica with no room at all won every election

**Class:** hang. **State:** fixed.

**Found by** the shard's simulation, in a run of 100,080 schedules.

**How it showed.** A disk was put back from a copy, and was full. Its replica won an election, failed to save the term's first entry, and started again. The shard passed term 380 without a write, although both peers had room.

**Cause.** A copy lacks the space that the log had allocated beyond its end, so not one entry fitted. Each start ends the current term, and the preferred replica campaigns first.

**Fix.** [No replica campaigns unless one entry fits its log](../four-failures-in-100000-schedules.md). It still votes. Barring every full replica would leave three full disks without a leader for the deletion that makes room.

**Test.** `TestAReplicaWithNoRoomForAnEntryDoesNotCampaign` in `internal/storage/replica`.
