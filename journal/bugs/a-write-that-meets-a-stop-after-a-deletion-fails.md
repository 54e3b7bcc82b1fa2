# A write that meets a stopping leader after a deletion gets 503

**Class:** promise. **State:** fixed.

**Found by** a model that read the manual and the journal for admitted limits. The shard's simulation shows it every time.

**How it showed.** Another series is deleted through one query server. A second server, which has not written to that shard since, sends a write just as the leader ends after SIGTERM.
The write fails with "the write was interrupted, and a deletion or replacement has come since", though a rolling restart is to fail none. The sender's retry succeeds.

**Cause.** The attempt got no reply, so it may have been saved. The next leader names an edit that the server did not know. If that came after the attempt, sending again could bring deleted samples back,
and the server cannot tell that it came before. See [A retry behind a deletion](../a-retry-behind-a-deletion.md).

**Fix.** The shard cannot tell whether the attempt was saved, but the process that stops can. As in HTTP/2, it now says goodbye on each link for calls, with the highest id of any call that it has begun, and begins no more.
The caller treats later calls as never sent, and so takes the new edit and sends again. The node waits up to 1 s for its callers to hang up, since a close with unread bytes resets the connection, and could lose the goodbye.

There was a second way to the same 503. A server gives up an overdue call once it finds a new leader, also when the former one is about to answer that it has appended nothing.
If the new leader names an edit that the call did not, the server now gives that answer one more second.

| Also considered | Why not |
|---|---|
| Compare the edit's age with the attempt's | A clock would decide an answer, and a paused machine's clock stands still. |
| Ask for the last edit before a write to a quiet shard | It costs a round trip, and only narrows the window. |
| Have shards remember each server's saved attempts | Exact also after a crash, but it adds a table to every store and snapshot. |

The costs: a frozen caller adds 1 s to a stop. If a leader freezes and the server has missed an edit, its write waits 1 s longer. After a crash the write still gets 503, as the manual says, and so it does if either end runs an earlier release.

**Test.** `TestAWriteThatCrossesTheEndOfItsLeaderIsSaved` in `internal/dev/e2e/replicas`, `TestACallThatCrossesAGoodbyeIsUnsent` in `internal/link/transport`, and for the second way `TestAWriteThatMeetsAStopAfterADeletionIsSaved` in `internal/storage/replica`.
