# A floor of a higher term stopped no shard

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Two disks went back across some cold starts while the third replica was down, and the root that knew started last. It got 503, but no replica blocked. Another root exported 10 of 110 series as complete, and `sluice override` found nothing to do.

**Cause.** The floor had a higher term and index than the shard's new line. To any one replica, that looks like being behind.

**Fix.** A leader that lacks a floor asks whether a voter is still in its term. If so, it is not behind, and the entry is lost. It blocks, and tells both peers, which could not find that out themselves.

**Test.** `TestALostWriteOfAHigherTermStopsTheShard` and `TestADeposedLeaderTakesNoLaterWriteForLost` in `internal/storage/replica`, with mutants.

**Cost.** None on a shard that holds its floors.
