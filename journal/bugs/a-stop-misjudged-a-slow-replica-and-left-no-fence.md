# A stop misjudged a slow replica, and left no fence

**Class:** hang. **State:** fixed.

**Found by** a model that ran the test of [an earlier fix](a-stop-gave-up-its-fence-too-soon.md) with more seeds, in the shard's simulation only.

**How it showed.** The leader was killed or cut off, one follower's syncs took 1.2 s, and the other was stopped in good order. It left without a fence, and after its start waited for the absent leader. With 300 seeds, 11 of the test's 1,200 cases failed.

**Cause.** There were three. The last showed only once the first two were fixed, in up to a fifth of the runs of one seed.

- Followers seldom talk, so the slow one's last message could be from its recovery. When it missed the roll call, it still counted as recovering, and so as unable to commit a fence.
- While both peers were away, the stopping replica named the first in order as absent. If that was the slow one, it took back its consent and called its roll anew. The consent was then missing when the 7 s ended.
- The slow one could hear of a candidate's term in a reply, just before the request for its vote. It synced the term, and then the vote. That took longer than a call may, so the election began anew.

**Fix.** A peer counts as recovering only while it is not away. Of two that are away, the one that has been silent for longer is named. A replica that meets a candidate in a reply decides its vote at once, so one sync saves both.
A stop beside an absent peer and a silent one that really recovers now takes 7 s instead of 1.

**Test.** `TestAStopFencesAnAbsentPeerBesideASlowOne` in `internal/storage/replica`, the script `leave` in its package `leadership`, and `TestAVoteIsSavedWithTheTermThatACandidatesReplyBrings` in its package `raft`.
