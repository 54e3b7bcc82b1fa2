# An unlisted old root is not asked

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A root of fd531f7c was listed only in its own machine's topology file. When all other nodes were upgraded, the shard went to version 5. That root then failed every read, and there was no way back.

**Cause.** The roll call before that step took the query servers from the placer's topology alone.

**Fix.** At first the placer also called the roots that had a link to it, which missed one that was stopped. Now [fd531f7c runs beside no current node](../only-the-last-release-runs-beside-us.md#the-second-time). Its roots are refused from the start, with advice, and the roll call is gone.

**Test.** `TestAnOlderReleaseIsRefusedUntilEveryNodeIsUpgraded`.
