# An emptied former placer vouched for old disks

**Class:** wrong answer. **State:** fixed.

**Found by** a model that fixed [the retired placers' old copies](retired-placers-kept-their-old-copies.md), as the case that its fix left.

**How it showed.** In simulations only. Two of six placers missed their retirement. A third got an empty disk, and became ready. Much later a fourth came back on an old disk. Cut off with most storage nodes, the four went on with the map of their time.
A formatted disk did the same, and so did a copy from before the node became a placer. A present placer that was no founder could also be ready on an empty disk before it had its copy.

**Cause.** Only a node's own disk told it whether it had to wait for the map. A disk that had forgotten the node's term made it ready at once, and stayed as it was. The register takes an empty disk for the one bad disk, and so believes all the others.

**Fix.** After each start, a storage node that its disk does not name as a placer makes one request. If the reply names it, it waits until it has accepted a value. Otherwise it saves the ballot of that round, and the register counts it for no group of an earlier value. It is ready only then.
If the map has no quorum, only an emptied disk waits, as among the placers. Otherwise no shard could be restarted in turn.

| Other design | Why not |
|---|---|
| Every storage node takes a copy of the map | It sends the whole map to 2,400 nodes after each start, and every one of those copies could later pass for a line of its own. |
| An empty disk never vouches, unless it is a founder's | Three placers could no longer start after a power cut beside one empty disk. |
| Save only a flag, "no placer", once | A copy of the disk from before the node's term has the flag too. A present placer on that copy would count for nothing, and three placers would again wait for an operator. A ballot tells the two apart. |

These three were reasoned, and not built.

**What is left.** A node whose disk is not empty is ready once its request has failed, and goes on asking. It cannot tell a map without a quorum from its own isolation. Placers of release 94bc2de8 neither give the ballot nor heed it, so the fix holds from a node's first start beside upgraded placers.

**Test.** `TestAFormerPlacerThatHasForgottenItsTermCountsForNoOldQuorum`, `TestAnEmptiedPlacerIsReadyOnlyWithItsCopy` and `TestOnlyAnEmptiedDiskWaitsForAMapWithoutAQuorum` in `internal/storage/placer`, and `TestSimulationWithWitnesses` in its `register`.

**Cost.** One request and one small synced write at each start of a storage node. Requests share rounds. It was not measured on a fleet.
