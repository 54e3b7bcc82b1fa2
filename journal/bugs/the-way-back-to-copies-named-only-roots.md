# The steps for going back to copies of all disks named only the roots

**Class:** promise. **State:** fixed.

**Found by** a model that tested the operator's tools independently.

**How it showed.** After a write through a leaf, the steps left the shard waiting for good.

**Cause.** Mids and leaves had come to remember what they confirmed, as roots do.

**Fix.** The manual and the runbook say all query servers.

**Test.** None in the suite, since only the manual changed.
