# A root that starts late hides a running leaf

**Class:** wrong answer. **State:** open.

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two disks of a shard were copied. With the third replica cut off, a leaf confirmed a write. The storage nodes and the root were killed, and the two disks went back to their copies.
The storage nodes started, and the root a second later. Complete exports then lacked the write for up to 30 s, although the leaf was never stopped or cut off.
That takes two bad disks, but the manual promised a wrong answer only while every node that knows better is away. With the root started first, the shard waits, as it should.

**Cause.** Replicas reach a mid or a leaf only through a root, and ask once, as they start. A root that starts asks nobody, so its queries carry only its own floors.
The shard learns of the loss from the leaf's next audit, which is up to 30 s away. The code is in `internal/confirmed`.

**Fix.** None yet. The likeliest is that a starting root inquires of the mids and leaves before it serves, and carries those floors in its queries. It has not been tried.
Such floors would have to name their residues, which the inquiry's answers do not, and must be forgotten when the cluster goes back to before a growth.
Until then, the [manual](../../docs/guarantees.md#two-bad-disks) states the gap, and says to start a root first.

**Test.** `TestALateRootReadsNothingWithoutALeafsWrite` in `internal/storage/replica` is expected to fail. `TestARootThatStartsFirstPassesOnWhatALeafHasConfirmed` takes the same steps with the root first, and passes.
