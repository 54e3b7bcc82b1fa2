# A drain counted one machine twice for a shard

**Class:** hang. **State:** fixed before any release.

**Found by** a model that had not written the code, in a run of random faults after an upgrade.

**How it showed.** `sluice drain` of a shard's three replicas, with six spares on two machines, moved two and then waited for ever. It should have refused.

**Cause.** The check chose each replica's spare apart from the shard's present replicas, but not from the spares that it had just chosen for that shard.

**Fix.** It passes over the machines of those too.

**Test.** `TestADrainOfTwoReplicasOfAShardNeedsSparesOnTwoMachines` in `internal/storage/heal`.
