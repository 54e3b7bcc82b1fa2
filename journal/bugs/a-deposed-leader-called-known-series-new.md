# A deposed leader called known series new

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** A sender's token is at its `--max-new-series`. The leader pauses for a second, another is elected, and 300 series begin through a second root. The sender's next samples of those series reach the old leader as it wakes. The sender got 400, "the series is new", and so dropped them.

**Cause.** A leader asks for the keys of the series that its store lacks, without going through the log. The root takes that as proof that they are new. A leader that had just been elected held back, but not one that was deposed and did not know it.

**Fix.** Before a root refuses a series, it sends an empty write. It refuses only if that is committed in the term in which the keys were asked for. Otherwise it asks again. A leader of release cbf88cf3 answers that too.

A first version had the leader greet its peers before every request for keys. That cost each new series a round trip, and failed three fault tests: a leader that cannot reach its peers finds out by a round that fails, and none began.
Writes then waited 6 s or more where 3 s are allowed. A refusal is rare, so the proof belongs there.

The other refusals were read for the same mistake. A conflict or an expired sample is told only after its entry is committed, and an item that is deferred without an entry carries neither. A withdrawal is never taken back, so an old store only knows fewer.
A missed edit or split makes the root try again, or gives 503. Malformed input and the limit on a shard's series do not depend on who leads.

The cost: one empty entry for each call that has a series over its limit.

**Test.** `TestADeposedLeaderTakesNoSavedSeriesForNew` in `internal/storage/replica`.
