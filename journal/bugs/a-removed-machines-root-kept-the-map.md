# A removed machine's root kept the map

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.**

- One of three machines, which also ran a root, was renewed. The status said that all was well, but the map had three of four placers. One more failure took its quorum, and with it the named tokens.
- Three machines had a root on a fourth, and one of the three died. `machine remove` of the root exited 0, and took the quorum.

**Cause.** `drain` and `machine remove` looked only at storage nodes. Once its storage was drained, the old machine counted as a fourth, and its root became a placer. An absent root was then counted for ever, and `HasThreeMachines` counted its machine.

**Fix.** No root keeps the map on a machine that is removed. `machine remove` moves the map off it, and waits for the end of the move: until then the former placers are needed too, which it had overlooked.
A root on a machine whose storage is all drained is the last choice, and leaves the map at its first missed call.
A removed machine is no fourth. That follows from the layout's removed nodes, so a cluster that cbf88cf3 renewed mends itself when it is upgraded.

**What did not work.** A second tester broke three parts of the first fix.

- It barred a drained machine's root even while that ran. The map then became a pair at the first fault, but the shard's pair was not fixed, so reads and writes stopped at the second.
- It dropped any root that had been silent for 10 s. If a storage machine died meanwhile, the map became a pair, which a root cannot join, with the same end. That is undone.
- Both commands waited for the first placer to drop the root, which one of cbf88cf3 never does. Now the server that takes the removal makes the move.

**What was not done.** Removing the first file's query servers with their machine. The manual says that they stay, and one may be in use.

**Cost.** A drained machine's root is counted for up to 2 s after it is switched off. If a storage machine fails in that time, or had failed before, the map waits for one of the two. `machine remove` before the switch avoids that.

**Test.** `TestARootKeepsNoMapOnAMachineThatGoes`, `TestARemovedMachineIsNoFourth`, `TestARunningRootLetsTheMapOutlastTwoFaultsInTurn`, `TestARootIsDismissedThoughNoPlacerSeesToIt`, and on real processes `TestRemovingARootBesideADeadMachineLeavesTheMapItsQuorum`.
