# An upgrade leaves a quiet root refusing a sound shard

**Class:** outage. **State:** fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** Upgrade the roots first. One confirms a write, and then only reads. The storage nodes, still on cbf88cf3, have three more cold starts, and two deletions trim their logs. Once they are upgraded, that root's reads and writes get 503 until it restarts. It stays ready.

**Cause.** cbf88cf3 keeps four leaps, so `continuity.Holds` says Forgotten. `Scan` and `answerHoldsSaved` refuse on that, since [this fix](a-root-served-a-history-without-its-own-writes.md).

**Fix.** A forgotten stretch is no objection to a server's floor. Only cbf88cf3 leaves one, short of 16,384 cold starts or the loss of all three lists, and no server can check that release's replicas.
The root has been reading the same log until the upgrade, so a refusal afterwards protects little. Each of those cold starts has also asked the root, and stopped if its entry was missing.
Forgotten still permits no deletion of a disk, a backup or a night.

The root could instead have moved its floor forward at each start. But cbf88cf3 has no call that shows an entry to be held.

**Test.** `TestAQuietServerReadsAShardThatHasForgottenItsLeaps` in `internal/storage/replica`.
