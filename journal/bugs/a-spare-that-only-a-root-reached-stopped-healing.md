# A spare that only a root reached stopped healing

**Class:** outage. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A spare is cut off from a shard's live replicas, one of which is the scheduler. It is chosen for healing or a growth and never replaced, though other spares are idle. cbf88cf3 chose another.

**Cause.** Our [fix for one broken link](one-broken-link-stopped-a-move.md) made the scheduler take a root's word that a spare answers. But only a voter that heard a learner reported it as cut off, and nobody reported an heir.

**Fix.** We kept the root's word, since without it the same happens whenever the scheduler is on another shard. A node now also counts as cut off if it stays a spare although it has been given a seat, if as a learner it cannot reach a peer that answers the scheduler, or if as an heir no working replica of its parent reaches it. One that has been replaced before it copied anything looks like any other spare, so the scheduler remembers it and chooses it last. Otherwise two such spares would take turns for ever.

**Test.** `TestASpareThatOnlyARootReachesIsReplaced` and `TestAnHeirThatOnlyARootReachesIsReplaced`, with mutants.

**Cost.** Each such spare delays the move by 130 s, or by `heal_after` and 10 s if that is less. A new scheduler may try it once more.
