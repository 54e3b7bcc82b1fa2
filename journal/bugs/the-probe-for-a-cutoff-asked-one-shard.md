# With shards by name, the probe for a cutoff asked one shard or none

**Class:** promise. **State:** fixed.

**Found by** a model that tested [the one cutoff of a result](../one-cutoff-for-a-result.md) independently.

**How it showed.** With `--shard-by __name__` and retention, exports with steps of 3 of 6 metrics always failed with "expired during the export", though no cutoff moved. `/api/v1/retention` knew only one shard's cutoff.

**Cause.** The probe selects a name that no series has, and the root narrowed it to that name's shard like any other query.

**Fix.** A probe sets `EveryShard`, which turns the narrowing off. All probes come from one function, so the check around midnight is mended with it.

**Test.** `TestCutoffsAreFoundOnShardsThatANamePicks` in `internal/dev/e2e/retention`.
