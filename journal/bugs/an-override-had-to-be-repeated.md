# An override had to be repeated

**Class:** hang. **State:** open.

**Found by** an independent tester (a model), on real processes.

**How it showed.** Empty all disks a second time while two query servers are frozen. `override` exits 0, and the shard still waits 4 s later: in 3 of 4 runs, and 1 of 4 on cbf88cf3.

**Cause.** Unknown.

**Fix.** None yet.

**Test.** None yet.
