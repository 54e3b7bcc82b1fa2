# Exports named no gap after an override

**Class:** wrong answer. **State:** fixed.

**Found by** a model that listed what the manual and the journal admit.

**How it showed.** After an override that gave up a saved write, an export said `complete`, and did not mention the override.

**Cause.** No disk that is left knows which series or times were lost, or whether any were. A write may be for any time.

**Fix.** The override does know its shard and its time, and each disk that takes part records both. A replica whose scan starts before that time says so in a *note*, a message that takes a place among its stream's frames.
Each tier joins its children's notes and passes them up. They end as a warning in the trailer, the Go client, the manifest and PromQL's answer. A query's ranges and offsets count, since they move the scan's start. The same holds for an override that gives up damaged samples.

A query hears only two replicas of a shard. So a disk that was away or has been replaced asks its peers for the time, as soon as its log reaches a new era, and keeps it.

The export still says `complete`. An override is the operator's consent to the loss, nothing ever ends its doubt, and a backup of all time would otherwise fail or be `partial` for ever, even after all was sent again.
The nightly job warns for the day of the override, and no longer.

**What was tried.** At first only `sluice export` asked `/api/v1/lineage`, once it had read all. That left out every other client, and is gone now.
A new kind of record would have had to pass every merge and PromQL operator, and older nodes refuse a request that asks for one. A note only needs a link of version 3, and also took over the report of sparse series.

**What it cannot do.** It names no series, and a lost sample whose time lies after the override goes unnamed. If no disk has the time, as after an earlier release's override, every query of that shard warns.
An export of steps reads at least the hour before its last step, and warns for that too. Nodes of an earlier release pass no note on; the manual upgrades the query servers first. Remote read has no place for a warning, and lists of series and labels give none.

**Test.** `TestAnHTTPExportNamesAnOverride` and `TestAnExportNamesWhatAnOverrideGaveUp` in `internal/dev/e2e/replicas`, and `TestEveryKindOfExportNamesAnOverride` in `internal/dev/e2e/bucket`. Half of the tree's simulated schedules have an override.
`TestAnOverrideIsNamedOnlyByQueriesThatReadItsPast` in `internal/dev/treesim`, and `TestDamageThatWasGivenUpIsNamed` in `internal/dev/e2e/replicas`.
`TestADiskAndTheMapEndWithTheLaterOfTheirTimes` in `internal/storage/lineage`, and `TestWarningsOfOverridesAreJoined` in `internal/format/result`.
