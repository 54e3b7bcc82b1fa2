# Added machines got stale settings

**Class:** loss. **State:** fixed; cbf88cf3 has it.

**Found by** an independent tester (a model), on real processes.

**How it showed.** An operator raised `retention` from 7 to 90 days, restarted the storage nodes, added three machines and grew. The new shard hid 23 of 30 days, and would have deleted them a day later.
In the same way added machines lacked `archive`, so their shard could not read its archived days, said ready, and counted 0 such days. An added root had the old `lookback` and `export_to`.

**Cause.** `machine add` wrote the topology that one root had read at its start. Nothing compared it with any other node's. The rule that two replicas must agree on a cutoff assumes independent files, and these three were copies of one.

**Fix.** Three parts.

- Each node reports those four settings. The status names differences, and `machine add` refuses while there are any, or if no replica tells its own.
- That cannot help a file that goes stale afterwards, or an idle spare that nobody restarted. So a spare asks the shard's replicas before it takes a seat. It keeps their retention if that is longer, and their archive if that is another, until its own file changes in that setting (`heal/settings.go`).
- A replica with archived days and no `archive` is not ready, and reports its days and the failure.

**Rejected.** Refusing a spare whose settings differ: healing would need an operator. Learning the retention from the cutoffs that peers already send: those mix in their clocks. Ending the takeover once all three files agree: that is just the state after a growth onto stale machines.

**Test.** `TestSparesWithAStaleRetentionExpireNothingUntilTheirFilesChange` in `internal/storage/replica`, `TestANewcomerKeepsWhatItsShardKeeps` in `internal/storage/heal`, and `TestAStaleTopologyFileIsNotHandedOutAndHidesNoArchivedDay` in `internal/dev/e2e/bucket`.

**Cost.** A spare takes its seat up to 1 s later, if a replica is silent. One that takes it while the retention is being lowered keeps the longer one, until the operator deletes its note; the status shows that. Replicas of cbf88cf3 tell no settings, so a spare that joins only those goes by its file.
