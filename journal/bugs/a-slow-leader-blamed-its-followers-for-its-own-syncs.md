# A slow leader blamed its followers for its own syncs, and kept the lead

**Class:** promise. **State:** fixed.

**Found by** the shard's simulation, in one of 55,000 schedules.

**How it showed.** The leader's syncs took 400 ms, and its followers' under 1 ms. It led for five minutes, and each write took 0.4 to 1.2 s.

**Cause.** It trimmed its log after many rounds, which takes a sync, and the followers' replies waited for that. So it measured 400 ms for their rounds too, and found no reason to hand over.

**Fix.** The time that the leader's loop spends after a round's sync does not count against its followers.

**Test.** `TestALeaderDoesNotBlameItsFollowersForItsOwnSyncs` in `internal/storage/replica`, with a mutant. A first version, with only a short log, passed without the fix too.
