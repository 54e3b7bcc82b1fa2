# A slow leader's call put off a stand-in

**Class:** hang. **State:** fixed.

**Found by** a simulation, once larger messages of the map had shifted its timing.

**How it showed.** A pair's leader had a round trip of 2 s, and the third replica was back. A write failed before that one had stood in.

**Cause.** The follower waits 2 s for a pair that cannot commit. One of the leader's calls arrived just before the end, and so began the wait anew, although the leader still answered nothing in time.

**Fix.** Once the wait has begun, only an answer from the partner ends it, or a commit.

**Test.** `TestAPairsLeaderOnASlowLinkGivesWayToTheReplicaThatIsBack` in `internal/storage/replica`.
