# A partial backup let a series of a sound shard come back

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tried the manual's admitted limits on real processes.

**How it showed.** A series of shard 0 was deleted, and a backup was made while shard 1 was down. The restore brought the series back.

**Cause.** The client could not tell a series' shard, so it took every series that the backup lacked for one of the missing shard.

**Fix.** The manifest has the number of shards and `shard_by`. Where it has not, or the cluster generates series, which are placed by another rule, the restore asks. Backups with `--shards` are also compared by those lists, so a set of them from an earlier release needs no flag.

**Test.** `TestARestoreNeverGuesses` in `internal/transfer/upload`.
