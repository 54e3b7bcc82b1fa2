# A late attachment undid a deletion

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A restore and then a deletion exited with 0, and the deleted series came back. In one case a gateway had delayed a request. In the other a root had been cut off for 15 s, and repeated its own call. A frozen root also held a restore up for 20 minutes, beside a spare.

**Cause.** An attachment adds each series that has nothing in the day. It was taken for harmless to repeat, so it named no attempt and no edit, and the leader's gate took it for a command of the leader's own.

**Fix.** The client names each attempt, and withdraws one without an answer. The answer has heartbeats, and 10 s of silence end the attempt.
The root first learns each shard's last edit, and every entry then passes the gate of a write with that edit and that attempt. The root never learns it again, and gives up if that took over 5 s. So it cannot undo a deletion even if its client was killed, and withdrew nothing.

**Cost.** One more call for each shard and day. A deletion makes the client begin the days under way again, so a steady stream of deletions can fail a large restore, which can then be run again.
The call between nodes has a new name, so a restore cannot attach while some are of cbf88cf3.

**Test.** `archive_late_test.go` in `internal/storage/replica`, and `TestAnAttachmentWithoutAnAnswerIsWithdrawn` in `internal/transfer/fetch`.
