# A dead founder stopped upgraded shards

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model), who tried the new [wait for most storage nodes](../silence-gives-up-nobody.md).

**How it showed.** In an upgrade from fd531f7c, a machine of shard 0 died before the map was founded. After a cold start, whole shards waited for it too. On cbf88cf3 they served.

**Cause.** A founding needs all three founders. A disk from before version 5 waited for the map, unless a node still ran fd531f7c.

**Fix.** A founder without a map canvasses after a failed round. If most storage nodes answer, and none has a map, it says so, and such disks go on. With the third founder, the same answers would have founded the map.

**Cost.** One canvass for each failed round of a founder, until there is a map.

**Test.** `TestTwoFoundersTellThatThereIsNoMapOnlyAmongMostNodes`.
