# A stop misjudged a slow replica, and left no fence

**Class:** hang. **State:** fixed.

**Found by** a model that ran the test of [an earlier fix](a-stop-gave-up-its-fence-too-soon.md) with more seeds, in the shard's simulation only.

**How it showed.** The leader was killed or cut off, one follower's syncs took 1.2 s, and the other was stopped in good order. It left without a fence, and after its start waited for the absent leader. With 300 seeds, 11 of the test's 1,200 cases failed.

**Cause.** There were two.

- Followers seldom talk, so the slow one's last message could be from its recovery. When it missed the roll call, it still counted as recovering, and so as unable to commit a fence.
- While both peers were away, the stopping replica named the first in order as absent. If that was the slow one, it took back its consent and called its roll anew. The consent was then missing when the 7 s ended.

**Fix.** A peer counts as recovering only while it is not away. Of two that are away, the one that has been silent for longer is named. None of 1,500 cases fails now, with syncs from 400 ms to 1.2 s.
A stop beside an absent peer and a silent one that really recovers now takes 7 s instead of 1.

**Test.** `TestAStopFencesAnAbsentPeerBesideASlowOne` in `internal/storage/replica`, and the script `leave` in its package `leadership`.
