# A power cut at the step to version 5 lost two logs

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Cut the power while both followers sync their first state of version 5. Both logs moved to `damaged`, and the shard needed an override.

**Cause.** The file of 2,048 bytes was overwritten in place by one of 5,120. If the new size was lost, no whole slot was left.

**Fix.** The file is first filled up with zeros, and synced (`Log.growState`). A rename would need room on a full disk, whereas this space is allocated already.

**Test.** `TestAPowerCutAsTheStateGrowsLeavesAWholeSlot`.

**Cost.** One more sync in an upgrade from fd531f7c.
