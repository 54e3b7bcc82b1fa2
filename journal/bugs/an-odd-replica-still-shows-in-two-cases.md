# A sample that only an odd replica holds reaches a query

**Class:** wrong answer. **State:** open.

**Found by** the model that fixed [differing replicas](an-export-took-either-of-two-values.md). Another showed it in the tree's simulation.

**How it showed.** One replica differs in sound files, as after a bug or bad memory: it has a sample at a time that nobody wrote. The export has that sample, though all three replicas run.

**Cause.** A stream says only at which edit it opened. So the leaf cannot tell that sample from a write that the other replica has not applied yet.

**Fix.** None. The rule that ended [the case of two values](edits-let-an-odd-value-pass.md) reads both again once they have caught up. Here that would reopen streams for most series of every live query,
and a replica that is cut off could never confirm, though reads must go on beside it. An exact rule needs each piece to say which entries it reflects, which changes the streams' format. That was not tried.
The scrub finds such a replica, and raises `SluiceReplicasDiffer`.

**Test.** `TestASampleThatOnlyAnOddReplicaHoldsIsNeverExported` in `internal/dev/treesim`, expected to fail.
