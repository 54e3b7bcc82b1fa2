# One broken link stopped a move

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** All packets between a shard's leader and the first spare are dropped. That spare is chosen for a growth, a drain or healing, and catches up from a follower. Nothing more happens, though other spares are idle.

**Cause.** Only the leader cuts a shard or seats a learner, and the scheduler judged a spare by its own calls alone.

**Fix.** The nodes of a move try the links that it needs, in both directions.

- A leader that cannot reach an heir hands over to a follower that can, as it does for the archive.
- A learner that cannot reach a live peer is not seated, and another spare takes its place.
- The scheduler asks a root about spares that it cannot reach itself.

Our first fix moved the lead for learners too. The tester's script then passed for healing, but the new voter was blocked: a blank disk must greet both peers to recover. In a drain, a sound voter made way for it. The third rule came from a test in which the leader happened to be the scheduler.

**Test.** `TestALearnerThatIsCutOffFromAPeerIsReplaced`, `TestNoVoterMakesWayForALearnerThatIsCutOff`, `TestALeaderThatIsCutOffFromAnHeirStopsNoGrowth` and `TestASpareThatIsCutOffFromTheSchedulerTakesASeat`, with mutants.

**Cost.** With one shard on one machine and `--heal-after 5s`, each of the three scripts took about 35 s. If the only spare is cut off from a peer, it waits for the link or for another spare. A learner of cbf88cf3 tries no links, and is not seated while it cannot read the archive.
