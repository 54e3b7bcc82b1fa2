# Heirs returned to an archive that the cluster had left

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A cluster left its archive by the manual, and grew. Either one replica or the idle spares still had the earlier file. All three heirs dropped their old days, and lost them when the former archive was deleted.

**Cause.** A spare took the archive that most replicas had, but those without one had no vote. That was meant to keep stubs readable, and it made one stale replica enough, which it had not been before.

**Fix.** To read an archive and to leave days to it are now decided apart. A spare takes any archive that a replica reads, since it may copy that one's stubs. It keeps days local for as long as two replicas do, and without an archive that is for ever. If no replica has an archive, it has none. A plain majority was rejected: heirs that copy the stale replica could not read its stubs.

**Cost.** A spare that takes a seat while `keep_local` is being lowered, or an archive introduced, keeps more on its disk until its note is deleted. The status names it.

**Test.** `TestANewcomerKeepsWhatItsShardKeeps` in `internal/storage/heal`. One of its cases had asked for the wrong result.
