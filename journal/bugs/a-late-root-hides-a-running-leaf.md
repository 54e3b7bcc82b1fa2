# A root that starts late hides a running leaf

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two disks of a shard were copied. With the third replica cut off, a leaf confirmed a write. The storage nodes and the root were killed, and the two disks went back to their copies.
The storage nodes started, and the root a second later. Complete exports then lacked the write for up to 30 s, although the leaf was never stopped or cut off.
That takes two bad disks, but the manual promised a wrong answer only while every node that knows better is away. With the root started first, the shard waits, as it should.

**Cause.** Replicas reached a mid or a leaf only through a root, and asked once, as they started. A root that starts asks nobody, so its queries carry only its own floors.
The shard learnt of the loss from the leaf's next audit, which is up to 30 s away. The code is in `internal/confirmed`.

**Fix.** A root names the mids and leaves that did not answer it, and a replica itself asks those that no root has heard from, each for its own floor. A sound cluster makes no further call.
The first fix asked them only if no root answered at all. Within minutes an independent tester (a model) cut the one running root off from the leaf, and got the same wrong answer.

Our first idea was that a starting root inquires below, and carries those floors in its queries. It would have left the gap open for queries that enter at another leaf, and for a root that was only cut off as the replicas started.
Letting any one leaf pass the question on would need fewer calls, but a replica cannot tell a dead leaf from one that waits for its own inquiry, so under load it would end up asking all, and each of those all others.

**Test.** `TestALateRootReadsNothingWithoutALeafsWrite` and `TestARootThatCannotReachALeafDoesNotHideItsWrite` in `internal/storage/replica`.
