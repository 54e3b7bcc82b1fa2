# A replica that waited for a refill left saved entries unapplied, and answered no reads

**Class:** hang. **State:** fixed.

**Found by** the shard's simulation, in one of 35,000 schedules.

**How it showed.** Both followers had fallen behind the leader's log, and had no room for a copy of its store. One had deleted its own store to make some. The other still had its store, and yet only the leader answered reads.

**Cause.** That store was two entries behind its own log when the replica learned that it needed a refill. From then on it only tried to refill, and a scan waits for all that the replica knows to be committed.

**Fix.** A replica applies what its log has before it refills.

**Test.** `TestAReplicaThatWaitsForARefillAnswersReads` in `internal/storage/replica`, with a mutant.
