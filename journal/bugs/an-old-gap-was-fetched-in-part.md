# A gap from before a growth was fetched only in part

**Class:** wrong answer. **State:** fixed. It was never released.

**Found by** a model that checked growing against the last release.

**How it showed.** A client that follows the manual of fd531f7c asks for a gap by `shards=` alone. After that shard's split it got half of the series, marked complete.

**Cause.** Without `shard_count`, a number meant the present shard. The command and the Go client only warned.

**Fix.** Once a cluster has grown, all three refuse numbers without a count. Taking the first count instead would suit old clients, but errors and the status name present shards, and `skip_shards` would then leave out sound ones.

**Test.** `TestAGapIsFetchedByItsCountOfShards` in `internal/dev/e2e/exports`.
