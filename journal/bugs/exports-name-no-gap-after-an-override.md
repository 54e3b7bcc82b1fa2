# Exports named no gap after an override

**Class:** wrong answer. **State:** fixed for `sluice export`; open for plain HTTP and the Go client.

**Found by** a model that listed what the manual and the journal admit.

**How it showed.** After an override that gave up a saved write, an export says `complete`, and does not mention the override.

**Cause.** No disk that is left knows which series or times were lost, or whether any were. A write may be for any time.

**Fix.** The override does know its shard and its time, and each disk that takes part now records both. `sluice export` asks for them once it has read all, and
names them on standard error and in its manifest, if it reads those shards and a time before that. A query's ranges and offsets count. The same holds for an override that gives up damaged samples.

The export still succeeds. An override is the operator's consent to the loss, nothing ever ends its doubt, and a backup of all time would otherwise fail or be `partial` for ever, even after all was sent again.
The nightly job warns for the day of the override, and no longer.

**What it cannot do.** It names no series, and a lost sample whose time lies after the override goes unnamed. If no disk has the time, as after an earlier release's override or three replaced disks, every export of that shard warns.

**Still open.** The HTTP export's trailer does not have it, so such clients must ask `/api/v1/lineage` themselves. A root would have to ask all storage nodes for each of an export's thousands of requests,
or the streams of all tiers would have to carry it. There was no time for the latter.

**Test.** `TestAnExportNamesWhatAnOverrideGaveUp` in `internal/dev/e2e/replicas`, and `TestAnOverrideIsNamedOnlyByExportsThatReadItsPast` in `internal/transfer/export`.
`TestAnHTTPExportNamesAnOverride`, beside the first, is expected to fail.
