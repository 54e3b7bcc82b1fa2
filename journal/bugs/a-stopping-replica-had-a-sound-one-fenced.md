# A replica that stopped in good order had a sound one fenced

**Class:** hang. **State:** fixed.

**Found by** a model that checked clients' histories under faults.

**How it showed.** The link between the followers B and C was cut for 13 s, and healed. C then got SIGTERM. Every write got 503 until C ran again, though A and B were sound. It took only that B's syncs were 10 to 20 ms slower.

**Cause.** C believed its last failed call to B, which could be 10 s old, and asked for a fence. The leader obeyed, though B answered it. The lift needed C, which had gone. The roll call's greeting could also be held back by the pause after an earlier one, for longer than the roll call waits.

**Fix.** A roll call counts only calls that began after it, and skips that pause. The other replica then asks too, and the fence needs both. That also covers a leader that stops while it alone is cut off from a follower. A replica that stops stays up to 2.5 s for a lift that is due. A stop beside a silent machine that is not fenced yet now takes 2 s instead of 1, and one beside a cut link 2.5 s.

**Test.** `TestAStopFencesNoPeerThatTheOtherReplicaReaches`, `TestALeaderThatStopsFencesNoPeerThatTheOtherFollowerReaches` and `TestAStopWaitsForTheLiftOfAFence` in `internal/storage/replica`.
