# One lost block in each log stopped the shard

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** After 100 writes and a power cut, zero 4 KiB of each log, at writes 80, 50 and 20. It took two overrides, and 3,700 of 5,000 samples were left, although each was intact on two disks.

**Cause.** A block takes both copies of a header. `Log.scan` ended there, although sound records followed.

**Fix.** A damaged log looks for the next sound header (`wal/gap.go`). The entries between keep their indexes as damaged ones, which a refill already makes up for. That takes three facts: they are committed, the term is the same on both sides, and none is a roster. For the last, the state now records the indexes of the last eight rosters.

Otherwise the log ends at the gap as before, and its disk counts as bad. That includes a log which cbf88cf3 wrote last.

**Test.** `TestLogsThatAreDamagedAfterAPowerCutMendEachOther`, `TestALogGoesOnPastAGapWhoseOutlineIsKnown`.

**Cost.** One more field in the log's state, which cbf88cf3 ignores. Each damaged replica is refilled.
