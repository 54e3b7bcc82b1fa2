# A damaged inode of the map stopped a cold start

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** One bit flipped in the inode of one node's `map/0`. The node was ready, but the cluster's next cold start waited for an override.

**Cause.** No call can write, remove or replace such a file, so that placer never saved a state again.

**Fix.** The placer writes both files in a new folder, moves the old one to `undeletable`, and puts the new one in its place. A crash between the two renames leaves a node without a map, which gets one from its peers. The status and `sluice delete` now name `undeletable` too.

**Test.** `TestAFileWithADamagedInodeIsLeftBehind`.

**Cost.** One more `stat` for each save. The new folder needs room.
