# A write that meets a stopping leader after a deletion gets 503

**Class:** promise. **State:** open.

**Found by** a model that read the manual and the journal for admitted limits. The shard's simulation shows it every time.

**How it showed.** Another series is deleted through one query server. A second server, which has not written to that shard since, sends a write just as the leader ends after SIGTERM.
The write fails with "the write was interrupted, and a deletion or replacement has come since", though a rolling restart is to fail none. The sender's retry succeeds.

**Cause.** The attempt got no reply, so it may have been saved. The next leader names an edit that the server did not know. If that came after the attempt, sending again could bring deleted samples back,
and the server cannot tell that it came before. See [A retry behind a deletion](../a-retry-behind-a-deletion.md).

**Fix.** None. Comparing the edit's age with the attempt's would let a clock decide an answer, and a paused machine's clock stands still. Asking for the last edit before each write costs a round trip, and only narrows the window.
An exact fix has shards remember each server's saved attempts, in every store and snapshot. There was no time for that.

**Test.** `TestAWriteThatMeetsAStopAfterADeletionIsSaved` in `internal/storage/replica`, marked as expected to fail.
