# A given-up replica vouches for an old disk

**Class:** wrong answer. **State:** open.

**Found by** a model that read a comment in the random walks, which had left the case out.

**How it showed.** On three machines, A and B are a [fixed pair](../fixed-pairs.md). B is cut off, an override goes on with A and C, and they save more. A then starts on an old or empty disk, and reaches B. It recovers from B alone, and the two answer reads without the later writes.
That happened even while A could reach C and the roots, if B answered first.

**Cause.** One of a fixed pair speaks for its shard alone, and B cannot know of the override.

**Fix.** In part. A replica now believes such a peer only once the third replica and the roots have answered or failed, and none has shown a term from after a later override. That costs up to 2 s when a replica restarts beside a silent machine.

An override that gave up no silent replica, unless the operator named it as stopped, was [tried and withdrawn](../silence-gives-up-nobody.md#an-override-tried-and-withdrawn).

The rest cannot be ended. If A and B reach nobody who knows better, they are exactly as if C had died and A had restarted, which must need no operator. Waiting for the map would not help, since the two are a quorum of the old one.
So stop a node before you give it up. If you cannot, restore or empty no other disk until it is stopped or back. Without a bad disk nothing goes wrong: the walks now leave such a node running until the next disk goes bad.

**Test.** `TestAGivenUpReplicaVouchesForNoOldDisk` in `internal/storage/replica` is expected to fail. `TestAGivenUpReplicaVouchesInVainBesideTheThird` and `TestAGivenUpReplicaVouchesInVainBesideARoot` have the part that is fixed.
