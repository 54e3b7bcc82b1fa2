# The upgrade from format 1 trusted the fence on an old disk

**Class:** loss. **State:** fixed.

**Found by** a model that followed up leads from reading the code.

**How it showed.** A gets a copy of its disk from a time when C was fenced, and B an empty one. They start five seconds before C. A converted alone, C deleted the only current store, and a complete export had 10 of 110 samples.

**Cause.** A fence let two replicas go on without the third. But two old copies with a fence look like two current disks, and only the third knows that it has returned since.

**Fix.** The upgrade waits for all three nodes, as it already did without a fence. C then shows that A's disk is old, and the shard waits for an operator with nothing changed.
The cost: beside a fenced machine that is gone for good, the operator must start that node on an empty disk. If a second disk is lost too, it takes an override, where the fence used to be enough.
A record that an earlier release has staged may still name a fenced replica. It is honoured, so that a half-finished shard ends with equal logs.

**Test.** `TestPlan`, and `TestAFencedReplica` in `internal/dev/e2e/upgrade`. Both had demanded that the upgrade go on without the fenced replica; they now demand the wait, and the same samples afterwards.
