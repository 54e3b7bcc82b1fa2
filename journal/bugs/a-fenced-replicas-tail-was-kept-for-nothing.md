# A fenced replica's old disk was kept for nothing

**Class:** promise. **State:** fixed.

**Found by** CI.

**How it showed.** `TestSimulation`'s seed 116 failed once, and then passed 86 runs. A replica returned on an old disk, and copied the end of its log to `overridden`. No sample was lost.

**Cause.** We first blamed the leap at that return, but it was an earlier one. The copy had been made while the replica was fenced, and had fetched an entry from a leader whose disk was then wiped. A cold start skipped that entry. A variant of the simulation that ends by restoring every backup failed three times in 400 s on a busy machine, each time with a fenced replica's tail.

**Fix.** `checkTail` looks only at entries that the replica got as a voter (`countedTail`). No write counts on a learner's copy, and both disks that it did count on still keep theirs.

**Test.** `TestTheEndOfAFencedReplicasLogIsNotKept`. The simulation's check is as it was.

**Cost.** If all three disks go back, and only the later disk of a replica that was fenced returns, its last append is not copied aside. [A voter's tail](an-old-disk-can-be-kept-for-nothing.md) can still be kept for nothing.
