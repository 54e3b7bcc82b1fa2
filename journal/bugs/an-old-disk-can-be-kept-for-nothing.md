# An old disk can be kept for nothing

**Class:** promise. **State:** open.

**Found by** reading the code.

**How it showed.** A leader's disk is copied with an entry that no follower has. The disk is then replaced, beside a peer that restarts, or another replica stands in. If the copy returns later, the end of its log goes to `overridden`. No sample is lost.

**Cause.** The disks look just the same if the entry was saved, the power failed, and all three went back. Then this is its last copy.

**Fix.** None. The leader would have to sync its commit before it confirms a write, which adds a third sync in a row to each. The simulation's check stays, so it could fail by this. It has so far only failed by [a fenced replica's tail](a-fenced-replicas-tail-was-kept-for-nothing.md).

**Test.** `TestTheEndOfALeadersLogIsNotKeptAfterItsDiskWasReplaced` and `TestAnOldDiskIsNotKeptForForgottenLeaps` are expected to fail.
