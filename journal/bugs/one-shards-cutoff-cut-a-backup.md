# One shard's retention cutoff cut a backup short for all shards

**Class:** loss. **State:** fixed.

**Found by** a model that followed up leads in the core.

**How it showed.** A new retention of 3 days had reached one of two shards. An `--all-time` backup was complete with 120 samples, while the other shard alone still served 380.

**Cause.** An export from the beginning moves its start to any cutoff that a shard names.

**Fix.** Before it is published, such an export has the server make [the check that queries get](one-shards-cutoff-cut-queries.md). A day's difference is normal around midnight. Holding those samples would give some series days that others lack, which [was a bug too](a-day-expired-in-the-middle-of-a-backup.md).
The first fix was a survey by the client. It left out PromQL, the Go client, and clusters that generate series.

**Test.** `TestABackupLacksNothingThatAShardStillKeeps` in `internal/dev/e2e/retention`.
