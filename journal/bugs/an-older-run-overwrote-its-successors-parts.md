# An older run overwrote its successor's parts of one file in a bucket

**Class:** loss. **State:** fixed.

**Found by** a model that tested the clients independently.

**How it showed.** Two runs wrote one CSV with 3 KB of labels to MinIO. The older stored 14 parts over the newer's before it learnt that it was replaced. Both failed, and the earlier export lost its manifest.

**Cause.** A successor skips the part numbers that its predecessor may still use. That distance was a guess, checked only between batches, and one batch was 24 parts.

**Fix.** A wider distance hid that case, but not a batch with longer labels. It is now a limit. A run sends no part at or above what its saved record allows. Before a block that would cross it, the run saves a higher limit, which fails once another run owns the record. Ordinary blocks stay below it, and cost nothing more.

**Test.** `TestARunSendsNoPartThatItsSuccessorMayUse` in `internal/transfer/export`.
