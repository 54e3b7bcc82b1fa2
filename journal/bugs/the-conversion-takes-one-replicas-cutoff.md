# The upgrade from format 1 took one replica's cutoff, and deleted the rest

**Class:** loss. **State:** fixed.

**Found by** a model that tested the operator's tools independently.

**How it showed.** A cluster of dc8c9cd holds 20 days. C is fenced. B starts once with a retention of 3 days. After the upgrade a complete export had 30 of 200 samples, and the two stores that had them all were deleted.

**Cause.** The new store takes the second lowest cutoff of its sources. A fenced replica was no source even if it answered, and of two cutoffs the second lowest is the higher. Nothing asked whether a store that was about to be deleted held more than its successor.

**Fix.** Every sound disk is a source, fenced or not. And the new store's record lists the old stores that it replaces: those that were read, and whose cutoff was not raised. Any other moves to `overridden`.
With only two sound disks the higher cutoff still counts. The lower would pass off days as whole in which one disk lacks what the other two had saved. The store that has those days is kept.
The cost is disk space until an operator deletes that folder, also for a replica that had merely been down over a midnight with retention on.

**Test.** `TestOnlyAStoreThatIsReadWholeIsReplaced` in `internal/storage/migrate`.
