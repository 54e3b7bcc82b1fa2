# A call whose items cut one another stopped its shard

**Class:** hang. **State:** fixed before any release.

**Found by** a model that had not written the code. It sent overlapping runs of samples from several senders while it killed leaders. Once in 200 s, five writes got 503 after 10 s from a shard with three sound replicas.

**How it showed.** One request with a sample, and then a run of 200 of the same series that includes it, was never saved. For as long as it was sent again, all of that server's writes to the shard got 503.
Two senders' requests did the same if they met in one call, as they do when they pile up during an election.

**Cause.** The items of a call are compared with one another when [its verdict](../the-leaders-verdict.md) is admitted. A regular run that loses a sample takes more room, but the log has reserved only the old size. So the verdict was stale, and the leader compared the call again.
That helps if the sample is another entry's, since the store has it by then. If it is the call's own, each try goes the same way.

**Fix.** After a stale verdict, the leader defers the runs that overlap an earlier item of the call. They come again, and then meet that item in the store.

Settling the call's own items before admission would be wrong. An item that repeats an earlier one would be confirmed, though that one may yet lose to another entry.
Deferring during admission would be wrong too, for an item that repeats a deferred one.

**Test.** `TestACallWhoseItemsCutOneAnotherIsSaved` in `internal/storage/replica`.
