# A running copy on several machines lost its archived days

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A copy had `"copy"` in its topology, as the manual says, and ran all along. The original's `--keep` removed a file that it read.

**Cause.** Only `sluice up` recorded a copy in the catalog, and a fleet is not started by that.

**Fix.** A copy's storage node that finds its stubs unheld records the hold itself, and tries again at each look at the head. If no node may write to the bucket, the status advises a backup from the copy. That is still refused, but now records the hold. Until then such a copy is unprotected.

**Cost.** A copy's nodes write the catalog's head, and `--release` of a copy lasts only once it has stopped.

**Test.** `TestTheNodesOfACopyKeepItsDaysByThemselves` and `TestARefusedBackupKeepsTheDaysOfACopyThatMayNotWrite` in `internal/dev/e2e/bucket`.
