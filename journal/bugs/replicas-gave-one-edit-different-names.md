# Replicas gave one edit different names, so each failover failed the writes in flight

**Class:** promise, in no release. **State:** fixed.

**Found by** a model that tested [the names of edits](a-late-call-met-its-index-after-an-override.md) independently.

**How it showed.** A shard had an override under 3d8839f, was upgraded, and had a disk replaced and something deleted. At each of 8 freezes of the leader, the write in flight got 503 for a deletion that never came.

**Cause.** The name has a hash of the override's leap. Only the replaced replica had noted that leap, as it replayed the log under the new release. Each leader took the other's name for that of another override.

**Fix.** A replica that does not know the leap gives the hash 0, which matches any hash of the same era. None of the 8 writes fails.

**Cost.** Without the leap, two overrides that begin the same era are told apart only by the index of their last edit.

**Test.** `TestAnEditKeepsItsEraWhenTheOverridesLeapIsForgotten` in `internal/storage/replica`.
Histories have since replaced this mechanism and its tests. The promise is now checked by `TestAnEditKeepsItsNameUntilTheNextOverride`.
