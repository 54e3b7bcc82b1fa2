# A store without a branch is not taken back

**Class:** hang. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** All three manifests could not be read for a second at the first start after release cbf88cf3. The sound stores stayed in `damaged`, and the replicas said that they were lost.

**Cause.** That release names no branch. The new empty store gets the log's, and a store is taken back only if the two are equal.

**Fix.** None was tried. To accept any store without a branch might bring back one from the other side of a rollback, and so give wrong answers.

**Test.** `TestAStoreWithoutABranchIsTakenBack` is expected to fail.
