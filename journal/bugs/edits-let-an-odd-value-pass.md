# Edits of other series let an odd replica's value pass

**Class:** wrong answer. **State:** fixed.

**Found by** the model that fixed [differing replicas](an-export-took-either-of-two-values.md). Another showed it in the tree's simulation.

**How it showed.** As after bad memory, one replica had 999 where the others had 230. One of those was down, and the shard took edits of other series during the query. The export had 999.

**Cause.** If no pair of replicas agreed, any edit of the shard excused the difference, since a stream does not say what an edit has changed.

**Fix.** The samples themselves say it. Each time the leaf reopens the streams, both replicas must have the edits that either had before. A replacement then shows on both, so the same pair can differ again
only through a further one, and so in another time or value. Only that excuses the piece. A difference that is the same in twelve tries fails the query.

So many tries are for replacements that flip one sample between two values without a pause; they could fail a sound query only by showing the same pair of values each time. One replacement costs one reopening, as before.
A sample that is replaced without end still excuses an odd value later in the same piece.

**Test.** `TestEditsLetNoOddValuePassWhileAReplicaIsDown` and `TestAQueryEndsBesideEndlessReplacementsWhileAReplicaIsDown` in `internal/dev/treesim`.
