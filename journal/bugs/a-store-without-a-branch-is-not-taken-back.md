# A store without a branch is not taken back

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** All three manifests could not be read for a second at the first start after release cbf88cf3. The sound stores stayed in `damaged`, and the replicas said that they were lost.

**Cause.** That release names no branch. The new empty store gets the log's, and a store is taken back only if the two are equal.

**Fix.** A store without a branch is taken back if it ends before every leap of the log. To accept any such store might bring back one from the other side of a rollback.

**Test.** `TestAStoreWithoutABranchIsTakenBack`, and `TestAStoreWithoutABranchIsNotTakenBackAcrossARollback`.

**Cost.** None.
