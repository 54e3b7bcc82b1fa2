# A disk that had forgotten its fork won when the whole shard started

**Class:** loss. **State:** fixed.

**Found by** the model that fixed [the meeting of two branches](a-disk-that-was-given-up-returned-with-a-higher-era.md), in the shard's simulation.

**How it showed.** After copies of all disks, a shard had four starts of all its replicas, and an override. It went back to the copies, and saved writes. Then all three started at once, B on its disk from before going back. The shard went on from B, without those writes.

**Cause.** A replica remembers its first leap and the latest three, so B could not rule out the leap of the other two. They looked like old copies of B's own history. A replica that runs knows that it is no old copy, and halts. One that starts does not.

**Fix.** It takes two replicas to commit in an era, so one old copy never leaves a disk alone there. A replica that starts, and meets a starting peer from a later era that has forgotten its last leap, therefore ignores that peer until it has heard the third. If the third has a sound log from before that era too, all halt. Meanwhile the peer does not recover from a reply of an earlier era.
A halt wherever a leap is forgotten would have stopped a shard for one old copy, and more leaps only move the limit. In a first version, the replica that waited took no override while the third was gone, since it did not count the peer as heard. It now does, and its override begins an era after that peer's.

The cost: an old copy beside a disk that was given up now halts a shard that starts, if the third has forgotten a leap of theirs. So do [two copies from before an override](two-copies-from-before-an-override-halt-the-shard.md), beside the good disk, where the shard used to wait and one override kept every write. A model that reviewed the fix independently found that, and that the runbook's advice, to empty the disk that differs, would have dropped the only good one. The runbook now says to empty the two copies and override, which kept every write on real processes. The same model found that [an override can have to be given twice](one-override-was-not-enough-beside-a-given-up-copy.md).

Beside a blank disk, or one known to be old or damaged, the later era still wins: that is two bad disks.

**Test.** `TestADiskThatHasForgottenTheForkHaltsAShardThatStarts`, `TestADiskThatHasForgottenTheForkWaitsUntilItsPeersMeet`, `TestOneOldCopyHaltsNoShardThatHasForgottenIt` and `TestAnOverrideGoesOnBesideACopyThatTheShardHasForgotten` in `internal/storage/replica`, and `TestAReplicaDoesNotRecoverFromPeersThatDoubtItsEra` in its package `raft`.
Histories have since replaced this mechanism and its tests. The promise is [broken again](a-returning-disks-map-undoes-a-restore.md); see `TestADiskThatReturnsWithAnOverrideCostsARestoredShardNoWrite` and `TestOneOverrideGoesOnFromTheCurrentHistory`.
