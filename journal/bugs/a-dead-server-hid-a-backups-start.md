# A dead first server kept a backup from noting its start

**Class:** loss. **State:** fixed.

**Found by** a model that followed up leads from reading the code, and by one that tested the operator's tools independently.

**How it showed.** With a dead server named first, the manifest had no start for the shards' logs, and yet said that they had not forked. A rollback during that backup would then pass for a deletion. An export to a pipe, or of steps, also dropped its warning about an override if its root was being restarted, or two replicas of another shard were silent.

**Cause.** Both asked one server, for one second, and dropped any error.

**Fix.** Both questions go to the next server and wait, like any other request. A backup that still knows no start for a shard says that it may have forked, so a restore asks about what later backups lack. Overrides now [come with the streams](exports-name-no-gap-after-an-override.md).
The cost: beside a shard with two silent replicas, a backup waits for their timeout, where it gave up after a second. A first try failed the export whenever the question did, which a proxy that refuses only that path could cause; now only the lack of any server does.

**Test.** `TestABackupLearnsItsStartBesideADeadServer` and `TestABackupThatKnowsNoStartMayHaveForked` in `internal/transfer/export`.
