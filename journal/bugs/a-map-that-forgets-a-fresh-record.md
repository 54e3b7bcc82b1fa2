# A map that forgets a fresh record

**Class:** loss. **State:** the losses are fixed, and a hang is open. Commit 94bc2de8 has all four.

**Found by** the simulations of healing and growth, once they [replayed](../simulations-that-replay.md), and mostly with `-often putMapBack`.

All four begin alike. The map records a reseed or a cut, and then every copy of the map goes back to before that record, while some of the nodes that it names have yet to hear of it.
That is beyond the assumption of one bad disk among the placers. But an override that rebuilds the map from a placer that was behind has the same effect, and an override must then do the best that the disks allow.

| How it showed | Cause | Fix | Test in `internal/storage/replica` |
|---|---|---|---|
| **An override gave up writes that a running node held.** One of a pair died, the other had a spare stand in, and died too. The spare's disk went to `overridden`, and the shard reported a loss. | An override took a node without a seat only if another node's log named it. Here only the forgotten record did, and the layout. | A guest that the layout seats takes part if its log is longer than every other. It replaces only a node that is gone, empty, or waiting with less of the same history. | `TestAnOverrideKeepsTheWritesOfAStandInThatTheMapHasForgotten` |
| **A new shard never began,** and no override could help: "the map has no record of the cut". If none of its three heirs had begun, they held its only copies. | A parent gives a forgotten cut back to the map when an heir asks. But its store kept only the last cut, and it had been split again. | The note of each cut repeats the earlier ones, at under 1 KB each. Commit 94bc2de8 ignores those, and drops them if it makes the next cut. | `TestAParentTellsOfAnEarlierCutThatTheMapHasForgotten` |
| **A shard stayed a pair,** beside a learner "at entry 8 of 0". | The learner's disk was of a history that the map did not know. A voter says so, and what to do, but a node without a seat never counted as blocked. | It now does, and gives the same advice. | `TestALearnerWhoseReseedTheMapHasForgottenSaysWhatToDo` |
| **Open: a retired node never leaves, and a drain never ends,** though the shard has three voters. | No replica had joined the forgotten override, so the shard went on in its old history. The layout kept the override's position, and takes every later roster for an older one. | None yet. | `TestTheLayoutFollowsAShardWhoseOverrideWasForgotten`, which is expected to fail |

**Why the last stays open.** To the map, such a shard looks just like given-up replicas that have gone on beside the true ones, and following those [once gave up all of a shard's data](../spares-and-learners.md).
Lowering the layout's position when a roster of the old history names exactly the layout's nodes would be safe as far as we can see, but a drain's fence is often never reported, so it would seldom apply.
Reads and writes go on while two of the layout's nodes are voters. Another override of that shard should end it, since a reseed's seats always hold; we have not tried that.

**The first came back.** `TestAnOverrideKeepsTheWritesOfAStandInThatTheMapHasForgotten` failed by chance: 1 of 172 runs at commit cb4f9845, and later 16 of 527. It failed exactly when the layout no longer seated the spare at the time of the override.
An independent tester (a model) found why. Layout 5 seats the spare. The map goes back, catches up with layout 4 from the spare's own disk, and cancels the copy, which makes a second layout 5. The map took equal revisions for equal layouts, so its old mark then made a layout 6 with the old seats, which replaced the true one everywhere. No layout or log named the spare any more.

- **An override now takes a census.** It asks every storage node which seat its disk is for, and surveys each one that has the shard before it gives anything up. So it no longer depends on any record of the spare. That costs one call to each storage node, beside the first survey, and only a shard that is about to be reseeded waits for the answers.
- **Of two layouts with one revision, the map takes the one that follows later rosters.**

We did not make every node refuse a layout with earlier seats than its own. An override and `--keep-map` both lower those on purpose, and the census does not need the rule.

The tests are `TestAnOverrideKeepsTheWritesOfAStandInThatNoLayoutNames`, in which the nodes lose their layouts too, and `TestAMapTakesTheLaterSeatsOfAnotherLayoutWithItsRevision` in `internal/storage/clustermap`. Each fails every time without its rule. The old test is unchanged, and passed 300 runs of 300.
