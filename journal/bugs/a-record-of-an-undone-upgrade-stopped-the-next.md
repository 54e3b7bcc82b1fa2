# A record from an undone upgrade stopped the next one

**Class:** outage. **State:** fixed in the manual.

**Found by** an independent tester (a model), on real processes.

**How it showed.** A cluster of 94bc2de8 was upgraded, took a write, and went back node by node. Later it went back to copies of all disks by that release's manual, which deletes no files, and took more writes.
At the next upgrade, the first new root stopped the sound shard.

**Cause.** Commit 94bc2de8 neither reads nor removes version 2 of the record of confirmed writes, and the new release takes that record for current.

**Fix.** [The way back](../../docs/upgrading.md#node-by-node) now includes deleting each query server's `*.confirmed.json` while it is stopped.

**Test.** None, since only the manual has changed.
