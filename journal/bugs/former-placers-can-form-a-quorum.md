# Former placers can form a quorum

**Class:** wrong answer. **State:** open in part. [The guarantees assume](../what-no-protocol-can-end.md) that it does not happen.

**Found by** a model that read the code.

**How it showed.** Only in the register's own tests. Placers that an override has left out, or retired ones of which several are on old disks, go on with the map of their time if they reach no node that knows better. Replicas that are cut off with them could then resume an ended history.

**Cause.** All that they can reach is exactly in an earlier state.

**Fix.** Those that reach any such node [now find the later map](../asking-around-for-another-map.md), and two lines that meet again come to one. Placers that have restarted also [need most storage nodes to answer](../silence-gives-up-nobody.md).

Two cases are left. An override may leave them running. Or most of the storage nodes that the former placers know answer, and none has heard of the later map: their topology may lack all the machines that were added since, or have them only as [spares that have never run](silent-spares-stopped-a-cold-start.md). Those nodes are then exactly a cluster after a power cut, which must start by itself.
The assumption of one bad disk among the placers also stays. Beyond it, a map goes back only if every node with a later copy is silent at that moment, and those are a minority.

If such a line has changed its layout more often than the cluster has, or one of its shards has a longer log than the true one had at its last move, it can [take that shard's seats](a-forked-map-gave-a-shard-to-old-disks.md) when the links return. The true replicas then set their disks aside.

No recorded fact can help, since it would be on the other side of the cut. Three ways to narrow the case were weighed:

| Idea | Why not |
|---|---|
| Refuse to rebuild the map if the absent placers would be a quorum | That is just when it has to be rebuilt. Asking the operator to name them as stopped was [tried and withdrawn](../silence-gives-up-nobody.md#an-override-tried-and-withdrawn). |
| List the ended histories in the layout, so that a query server refuses them | It helps only a server that has heard of the override, and is then cut off with the old replicas. At least one of those has to start on an old disk, and a replica that starts already asks the roots. |
| A lease for the map | Clocks would then decide answers, and a cluster that was off for longer could not start. |

A later attempt to break that argument found [a case with one bad disk at a time](retired-placers-kept-their-old-copies.md), which is fixed.

**Test.** `TestMembersThatAForcedRoundLeftOutYieldOnceTheyAreReached` and `TestRetiredMembersOnTwoOldDisksStopBothLinesOnceTheyAreReached` in `internal/storage/placer/register` show how the two cases end. `TestRetiredMembersWithOneBadDiskFormNoQuorum` shows that the second needs two bad disks. `TestFormerPlacersThatAreCutOffWaitForMostNodes` has the part that is fixed. `TestMembersThatAForcedRoundLeftOutFormNoQuorum` and `TestRetiredMembersOnOldDisksFormNoQuorum` are expected to fail.
