# Keys that are lost on all three replicas cannot be given up

**Class:** hang. **State:** open.

**Found by** a model that read [the rule for giving up samples](../giving-up-damaged-samples.md) beside its code.

**How it showed.** In the simulation, the same block of a table was damaged on all three replicas. The status said "no peer can supply the keys", and the replica stayed unready. An override was taken and did nothing. Deleting one of the series did not help either.

**Cause.** Only the mend of a segment can accept a loss. That of a table needs every series that the table held.

**Fix.** In part: such an override is no longer taken, so the command fails, and backups are told of no loss. The runbook names the case.
To give up keys, all three stores would have to agree on the series to drop, and drop their samples in every segment. That was not tried.

**Test.** `TestAnOverrideOfLostKeysIsNotTakenInVain` in `internal/storage/replica`. `TestAnOverrideGivesUpKeysThatNoReplicaHas` is expected to fail.
