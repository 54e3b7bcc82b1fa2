# A removed machine's root kept the map

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.**

- One of three machines, which also ran a root, was renewed. The status said that all was well, but the map had three of four placers. One more failure took its quorum, and with it the named tokens.
- Three machines had a root on a fourth, and one of the three died. `machine remove` of the root exited 0, and took the quorum.

**Cause.** `drain` and `machine remove` looked only at storage nodes. Once its storage was drained, the old machine counted as a fourth, and its root became a placer. An absent root was then counted for ever, and `HasThreeMachines` counted its machine.

**Fix.** No root keeps the map on a machine that is removed or being removed, or whose storage is all drained. Both commands wait for that, and for the end of the move: until then the former placers are needed too, which they had overlooked.
A removed machine is no fourth. That follows from the layout's removed nodes, so a cluster that cbf88cf3 renewed mends itself when it is upgraded.
A root that has been silent for 10 s leaves the map, since three disks outlast a fault alone, but not beside an absent fourth.

**What was not done.** Removing the first file's query servers with their machine. The manual says that they stay, and one may be in use.

**Cost.** If a storage machine fails while the root is away, the map becomes a pair, as on three machines. The root joins again only once the third disk is back.

**Test.** `TestARootKeepsNoMapOnAMachineThatGoes`, `TestARemovedMachineIsNoFourth`, and on real processes `TestRemovingARootBesideADeadMachineLeavesTheMapItsQuorum`.
