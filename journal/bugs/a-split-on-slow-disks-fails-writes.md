# A split on slow disks fails writes

**Class:** promise. **State:** open.

**Found by** the model that tried to [space the splits](a-row-of-splits-keeps-senders-behind.md).

**How it showed.** In the simulation, every sync of every machine takes 0.2 s. A write during a split failed in 20 runs of 20, since the new shard's replicas knew no leader.

**Cause.** Not traced. It may be the same for any election on such disks.

**Fix.** None was tried.

**Test.** The expected failure `TestASplitOnSlowDisksHoldsNoWriteForLong`.
