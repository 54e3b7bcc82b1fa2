# An override forgot withdrawals, so a withdrawn deletion erased later writes

**Class:** loss. **State:** fixed.

**Found by** a model that tested the store independently.

**How it showed.** While C is down, a client withdraws a deletion. The disks of A and B are lost, an override goes on from C, and 1,440 samples are saved. The deletion then arrives, gets 204, and erases them all.

**Cause.** Withdrawals are entries in the log, and the override gave that one up.

**Fix.** In a shard that has had an override, a leader refuses every epoch before the Unix second in which it first takes a call. Clients learn the new epoch from a 503, as they do when a list is full.
The first idea was an epoch that follows from the count of overrides. But clients share one epoch among all shards, so after one shard's override, the next shard's would have ended nothing.
A clock that is behind that of an earlier override's leader leaves the gap as it was.

It costs a client one round trip after each restart of such a shard's leader. Once upgraded, such a shard refuses query servers of the last release, which the manual has restarted first.
A name without an epoch says nothing of its age, so only refusing all such attempts for ever would cover it. That would stop every program of the last release that names its own.

That price was paid later: after an override, a shard refuses every attempt that is named without an epoch. The first epoch that it takes now follows from the time in its history, and no longer from a start.

**Test.** `TestAWithdrawalOutlastsAnOverride` in `internal/storage/replica`.
