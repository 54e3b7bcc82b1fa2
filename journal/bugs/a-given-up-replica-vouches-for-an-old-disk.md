# A given-up replica vouches for an old disk

**Class:** wrong answer. **State:** open in part. [The guarantees assume](../what-no-protocol-can-end.md) that it does not happen.

**Found by** a model that read a comment in the random walks, which had left the case out.

**How it showed.** On three machines, A and B are a [fixed pair](../fixed-pairs.md). B is cut off, an override goes on with A and C, and they save more. A then starts on an old or empty disk, and reaches B. It recovers from B alone, and the two answer reads without the later writes.
That happened even while A could reach C and the roots, if B answered first.

**Cause.** One of a fixed pair speaks for its shard alone, and B cannot know of the override.

**Fix.** In part. A replica now believes such a peer only once the third replica and the roots have answered or failed, and none has shown a term from after a later override. That costs up to 2 s when a replica restarts beside a silent machine.

An override that gave up no silent replica, unless the operator named it as stopped, was [tried and withdrawn](../silence-gives-up-nobody.md#an-override-tried-and-withdrawn).

The rest cannot be ended. If A and B reach nobody who knows better, they are exactly as if C had died and A had restarted, which must need no operator. Waiting for the map would not help, since the two are a quorum of the old one.
The manual first advised stopping a node before giving it up. A design review (a model) showed that this is not enough: B may start again later, beside A on its old disk.
So a given-up disk counts as bad until its node is ready again or off for good, and no other disk may be restored or emptied until then.

**Test.** `TestAGivenUpDiskAndAnOldOneAnswerOnlyUntilTheyAreReached` in `internal/storage/replica` has both schedules, and shows how they end. `TestAnOldDiskDoesNoHarmOnceTheGivenUpNodeIsReadyAgain` follows the advice. `TestAGivenUpReplicaVouchesInVainBesideTheThird` and `TestAGivenUpReplicaVouchesInVainBesideARoot` have the part that is fixed. `TestAGivenUpReplicaVouchesForNoOldDisk` is expected to fail, and so is `TestAReplicaThatWasGivenUpVouchesForNoOther` in `raft`.
