# Deleting one sample made a returning replica rewrite 136 days

**Class:** promise. **State:** fixed.

**Found by** a model that tested the store and the replicas independently.

**How it showed.** A store had 200 days. While C restarted, a series with one sample was deleted, without a range. A and B rewrote one day, and C 73 or 136.

**Cause.** An inspection finds a deletion's series in the table. C had met the leader's drop of that series before its own purge, and after any drop every segment counted as affected.

**Fix.** The inspection [reads the segment's pages](../deletions-on-a-replica-that-lags.md#rewrites), and looks for a number that the table lacks. That needs no state, and runs only if a drop came in between. Holding the drop back would have made all later entries wait for hours.

**Test.** `TestALateInspectionRewritesOnlyTheDaysOfADroppedSeries` in `internal/storage/store`.
