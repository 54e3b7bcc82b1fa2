# An override of damage raised a false SluiceReplicasDiffer

**Class:** promise. **State:** fixed.

**Found by** a model that tested the replicas independently.

**How it showed.** One chunk was damaged on all three replicas, and was given up. C mended later than A and B, because its disk was nearly full, or its mend paused between tries. B then said that its samples differed from C's, and went on doing so after C had mended. The runbook for that alert has the operator empty a disk.

**Cause.** A tally reads summaries, so C still counted the chunk that it could not read, and B no longer did. A loss is no edit, so nothing excused the difference.

**Fix.** Only a replica that is ready tallies, and so none with known damage. All three know of theirs before any gives it up. A comparison during which the replica has taken part in a loss begins again.
The cost: while a replica has damage, its sound files are not compared either.

**Test.** `TestAReplicaThatHasYetToGiveUpDamageDoesNotDiffer` in `internal/storage/replica`.
