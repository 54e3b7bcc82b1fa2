# A root forgot its attachments

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** Copy the disks of a cluster with an archive, restore a day, and go back to the copies while the root runs. The shard went on, and that root's export was complete with 0 of the 100 restored samples.

**Cause.** `archive.Attach` calls the leaders itself, and only the write path noted what was confirmed.

**Fix.** [Floors](../keeping-a-servers-floors.md) have a package of their own, which both use. An attachment shows the leader the floor first, and raises it to its last entry.
The leader's commit position would have been simpler to return. But it may lie beyond a split, and the new shard would then seem to lack it. The cost is one more call for each shard and day.

**Test.** `TestAServerRemembersItsAttachments` in `internal/storage/replica`, with a mutant.
