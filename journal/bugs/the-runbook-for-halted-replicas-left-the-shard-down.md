# The runbook for halted replicas left the shard down

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** Disks had saved different entries. The runbook had the operator empty the one that had returned, restart the query servers, and send its writes again. The shard stayed down, so nothing could be sent.

**Cause.** A restart used to make a server forget what it had confirmed. Servers now keep that in files, and the runbook had not followed.

**Fix.** The runbook has the operator override the shard. Deleting the servers' files would work too, but would drop their records of all other shards, and leave readers without a warning of the loss.

**Test.** `TestTheRunbookForHaltedReplicasBringsTheShardBack` in `internal/storage/replica`.
