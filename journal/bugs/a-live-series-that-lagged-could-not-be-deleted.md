# A live series that lagged could not be deleted

**Class:** promise, in no release. **State:** fixed, but for series of unequal lag in one deletion.

**Found by** an independent tester (a model), on real processes.

**How it showed.** A meter's samples arrived 5 s late, or another series of its shard had a sample of tomorrow. Every ticket for the meter's deletion got 428 if it was used after 3 s. No release has this bug.

**Cause.** A write counted as live only if it was later than the newest sample of the whole shard. Any other waited for 2 s, and then ended the [intent](../declaring-an-edit.md).

**Fix.** For a deletion with a ticket, the leader scans the digests of the selected series, from an hour ago on, and takes their newest sample. If that takes over 500 ms, it takes the shard's as before.

**Still open.** A deletion has one end for each shard. So if it selects series of unequal lag, the later writes of the slower ones still end its ticket after 2 s. An end for each series needs a new kind of entry.

**Test.** `TestALiveSeriesThatLagsBehindItsShardIsDeleted`. `TestLiveSeriesOfUnequalLagAreDeletedWithAnOldTicket` is expected to fail.
