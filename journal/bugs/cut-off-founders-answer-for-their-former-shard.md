# Cut-off founders answer for their former shard

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A shard's drained first nodes can answer for it while they are cut off, if they return on disks of fd531f7c, or `init` formats them.

**Cause.** Silence counted as consent, twice. Founders without a map asked around, and founded a second one though the nodes that held their shard had not answered. And a disk from before version 5 waited only 2 s for the map.

**Fix.** At first in part. A map is founded, or goes on from disks alone, [only if most storage nodes answer](../silence-gives-up-nobody.md).
A sound disk from before version 5 waits for the map's answer at a cold start, unless a node shows that the upgrade is still under way: a peer runs fd531f7c, or a founder of the map has for 2 s not known its calls, or [found no map](a-dead-founder-stopped-upgraded-shards.md).
A second tester started one of the three with the program of fd531f7c, and got a complete export with 10 of 110 samples, and a 204. That release has no spares. So a node whose file lists some now takes an old program for an upgrade only if most storage nodes answer, and none has a map.

**What did not work.** A founding's id in the topology: each machine has its own copy of that file, written before the id is drawn, and a restored image brings the old one. Having `init` refuse beside silent peers: every new cluster has only those.
The wait at first held empty disks too. They then missed what the roots knew, and an override had to be repeated; `TestOneOverrideSufficesAfterWritersWereSilent` caught that.

**What that left.** Founders whose topology lacks the nodes that replaced them, or that are cut off with most nodes, [still go on](former-placers-can-form-a-quorum.md). So do all three, even among few nodes, if their files list no spare and one runs the program of fd531f7c again.
That is just what every upgrade looks like. To tell them apart, each replica that is upgraded would have to canvass all nodes twice, which is 11 million calls on the fleet.
A third tester showed that it is enough if only the old program and one peer have the old file. The founder that knows of spares holds back its own cold start, but still talks to them. Having it refuse their Raft requests changed nothing on real processes, and was taken back. It probably must not send any either, which would make each such upgrade wait for the map, and was not tried.

**What ended it.** [fd531f7c runs beside no current node](../only-the-last-release-runs-beside-us.md#the-second-time), so nothing needs to look like an upgrade. A disk from before version 5 now waits until the map answers, or until a founder of the map has heard from most storage nodes that there is none. What remains takes several old disks at once, and is [the case of former placers](former-placers-can-form-a-quorum.md).

**Cost.** A new cluster serves only once most of its storage nodes run. So does one on the disks of fd531f7c, which now takes one stop.

**Test.** `TestAFounderThatKnowsNoCallOfTheMapDoesNotShowThatThereIsNone`, `TestRetiredFoundersFromBeforeVersion5WaitForASilentMap`, `TestFormerPlacersThatAreCutOffWaitForMostNodes`, and on real processes `TestAnOlderReleaseIsRefusedUntilEveryNodeIsUpgraded` and the first steps of `TestAnOperatorChoosesBetweenTwoFoundings`.
