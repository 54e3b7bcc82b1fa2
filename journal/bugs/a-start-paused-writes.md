# A replica's start could pause writes for 290 ms

**Class:** promise. **State:** fixed.

**Found by** a model that ran a test of rolling restarts with more seeds.

**How it showed.** The test allows a write 200 ms, and had one seed. With 60 seeds, 8 paused for 200 to 290 ms.

**Cause.** A starting replica ends both peers' terms. The leader campaigned at once only if it was greeted before the third replica brought the new term.

**Fix.** A deposed leader also campaigns whenever a peer recovers and nobody else asks. None of the 60 pauses now. [A first attempt](../what-ready-means.md#a-pause-found-on-the-way) put the rule into package `raft`, where it started elections that the scripts of other rules need to be absent.

**Test.** `TestALeaderCampaignsAtOnceWhenAStartEndsItsTerm` in `internal/storage/replica`.
