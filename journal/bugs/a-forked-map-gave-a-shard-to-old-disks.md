# A forked map gave a shard to old disks

**Class:** loss. **State:** fixed before any release.

**Found by** a model that checked the promises on real processes.

**How it showed.** Six machines were drained, and booted later on their first disks, cut off from the cluster. One was healed there. Within a second of the links' return, the three true replicas of a shard erased their disks, and the query servers read the old ones as complete. The right `--keep-map` kept the wrong seats.

**Cause.** Layouts spread by revision, so the old map took the true layout. Its own mark had a later term than the true seats, since terms leap when a whole shard restarts. It moved the seats back, and that layout was now the latest of all.

**Fix.** A roster with a later term but no higher index, in the same era, cannot follow the seated one. It moves no seat and raises no mark. `--keep-map` gives the seats to the marks of the line that is kept.
A round that knows a later layout than its map's first asks all nodes for another map. That alone was tried first, and failed in three runs of three: links return one by one, so the layout came through a neighbour while the true placers were still out of reach.
Old disks that have written more entries than the shard had at its last move can [still take it](former-placers-can-form-a-quorum.md). So a serving replica that only strangers release now sets its disk aside.

**Test.** `TestOnlyAnOperatorGivesAShardBackToOldDisks` and `TestPlacersThatHearOfALaterLayoutLookForAnotherMap` in `internal/storage/placer`, and `TestAReplicaThatServesIsSetAsideWhenStrangersReleaseIt` in `internal/storage/replica`.
