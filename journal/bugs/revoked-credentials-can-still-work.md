# Revoked credentials can still work

**Class:** security. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** Copies of all disks revive a revoked token, and a cut-off server takes one for 30 s. A node's key opens all data, and its open links outlast a new authority.

**Cause.** Revocations are only on the disks, servers hold a lease, and links are checked only as they open. The last two have no test yet.

**Fix.** None has been tried for what is open.

**Test.** Expected to fail: `TestARevocationOutlastsAReturnToCopiesOfAllDisks`.
