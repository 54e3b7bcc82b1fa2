# A shard that a job does not read stopped it

**Class:** outage. **State:** fixed.

**Found by** two independent testers (models), in release cb4f9845.

**How it showed.** With `--shard-by` and one shard down, a token for another shard's feeder could not export steps or refresh its night, and its `eval` was called partial. With the feeder in the selector, `--if-changed` with `--step` failed too, and `--table` kept its old night.

**Cause.** The probes for retention, the cache's versions and the client's guards chose their shards by the request's selectors, before the scope had narrowed them. Two more checks asked every shard, whatever the job read.

**Fix.** [Selectors now come only with their scope](../selectors-that-come-with-their-scope.md). Package `transfer/reach` tells the export and the table alike which shards a job reads.

**Test.** `TestAShardWithoutAnySeriesOfAJobStopsNothing` in `internal/dev/e2e/teams`.
