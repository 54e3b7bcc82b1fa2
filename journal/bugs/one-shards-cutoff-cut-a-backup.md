# One shard's retention cutoff cut a backup short for all shards

**Class:** loss. **State:** fixed.

**Found by** a model that followed up leads in the core.

**How it showed.** A new retention of 3 days had reached one of two shards. An `--all-time` backup was complete with 120 samples, while the other shard alone still served 380.

**Cause.** An export from the beginning moves its start to any cutoff that a shard names.

**Fix.** Before it is published, such an export surveys the time up to a day before its start. Each shard lists its series from its own cutoff, so any series there is one that the export lacks, and it fails.
A day's difference is normal around midnight. Holding those samples would give some series days that others lack, which [was a bug too](a-day-expired-in-the-middle-of-a-backup.md).
It costs one survey, of nothing, for each export that has followed a cutoff. The check is left out for PromQL, and where the cluster generates series, since those never expire. The Go client's streams only report the cutoff.

**Test.** `TestABackupLacksNothingThatAShardStillKeeps` in `internal/dev/e2e/retention`.
