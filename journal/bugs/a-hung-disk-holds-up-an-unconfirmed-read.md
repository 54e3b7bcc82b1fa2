# A hung disk holds up an unconfirmed read

**Class:** hang. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** A shard had no quorum, and the disk of one of its two running replicas hung. Six of eight queries with `allow_unconfirmed` ran into their timeout of 20 s, although the other replica was sound. A wholly frozen replica costs only a second.

**Cause.** `Survivor.choose` waits for the replicas in turn, and sets a deadline only once one has answered.

**Fix.** None yet.

**Test.** `TestAHungDiskHoldsUpNoUnconfirmedRead` in `internal/dev/treesim`, expected to fail.
