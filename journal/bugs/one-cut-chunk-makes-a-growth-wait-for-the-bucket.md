# One cut chunk makes a growth wait for the bucket

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A day is archived, and the bucket goes down. Six hours of one series are deleted from that day. `sluice grow` does not return, a list of all series gets 503, and deleted labels stay on the disks.

**Cause.** The purge that drops the other half from the stub must also cut that chunk (`store/output.go`), and fails as a whole. The sweep and lists fetch the chunk to see whether it has a sample.

**Fix.** A chunk's summary has its first and last time. If a deletion has spared either, lists and the sweep need no fetch. And a stub whose purge has failed for the archive no longer counts as room that a split has yet to free: it is small, its tombstones go on hiding, and the purge follows when the bucket is back. The sweep waits a minute for purges, so `grow` returns that much later.

The first script still hung after that. One heir had copied its parent's stubs, while the other two had replayed the log. So no peer read its files, and it stayed unready. It now asks the parent's replicas too.

I first wanted to purge the split and leave the deletion pending. But a segment records one index up to which it is purged, so that needs a new format.

[A chunk that has lost both ends](a-chunk-without-its-ends-needs-the-bucket.md) is still fetched.

**Test.** `TestADeletionInsideAChunkHoldsUpNoListOrCut` in `internal/storage/store`, and `TestAnHeirInheritsStubsWithoutTheBucket` in `internal/storage/replica`.
