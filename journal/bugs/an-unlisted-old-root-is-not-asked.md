# An unlisted old root is not asked

**Class:** hang. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** A root of fd531f7c was listed only in its own machine's topology file. When all other nodes were upgraded, the shard went to version 5. That root then failed every read, and there was no way back.

**Cause.** The roll call before that step took the query servers from the placer's topology alone.

**Fix.** In part. The placer also calls the roots that have a link to it.

**What is left.** Such a root is missed while it is stopped, or has no link to the placer that takes the request. `token add` does not ask it either. List it in every file before an upgrade.

**Cost.** One call for each such root.

**Test.** `TestAnUnlistedOldRootHoldsTheUpgradeBack`. `TestAnUnlistedOldRootNeedsNoLinkToTheFirstPlacer` is expected to fail.
