# An old disk mended a peer with samples that had been given up

**Class:** wrong answer. **State:** fixed.

**Found by** a review of the override of damage. It was shown only on the simulated shard.

**How it showed.** After an override, C started on a copy of its disk from before the damage. While it waited for its refill, A lost the directory of that day and mended it from C. A then had samples that B lacked, so a write in their place would be refused by one and taken by the other.

**Cause.** A mend trusts any peer that has applied the entries that went into the segment. A loss changes the segment, and not that index.

**Fix.** The request says how many losses the asker has passed. A peer that has neither passed nor taken part in as many answers that it is behind, and can then help only with an exact copy.

We first sent the present count. But a mend may log its own loss before the second peer is marked, which then refused it, and the override had to be repeated. So the count is that of the mend's start.

**Test.** `TestADiskFromBeforeALossMendsNoPeerWithWhatWasGivenUp` in `internal/storage/replica`.
