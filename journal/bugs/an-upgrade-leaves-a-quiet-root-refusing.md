# An upgrade leaves a quiet root refusing a sound shard

**Class:** outage. **State:** open.

**Found by** an independent tester (a model), on real processes.

**How it showed.** Upgrade the roots first. One confirms a write, and then only reads. The storage nodes, still on cbf88cf3, have three more cold starts, and two deletions trim their logs. Once they are upgraded, that root's reads and writes get 503 until it restarts. It stays ready.

**Cause.** cbf88cf3 keeps four leaps, so `continuity.Holds` says Forgotten. `Scan` and `answerHoldsSaved` refuse on that, since [this fix](a-root-served-a-history-without-its-own-writes.md).

**No fix was tried.** To accept Forgotten would also accept a real loss. A server could instead move its claim forward whenever a replica shows that it holds it.

**Test.** `TestAQuietServerReadsAShardThatHasForgottenItsLeaps` in `internal/storage/replica`.
