# What only an odd replica holds still reaches a query in two cases

**Class:** wrong answer. **State:** open.

**Found by** the model that fixed [differing replicas](an-export-took-either-of-two-values.md). Another showed both cases in the tree's simulation.

**How it showed.** Both take a replica that differs in sound files, as after a bug or bad memory.

1. It has 999 where the others have 230. One of those is down, and the shard takes edits of other series during the query. The export has 999.
2. It has a sample at a time that nobody wrote. The export has that sample, though all three replicas run.

**Cause.** A stream says only at which edit it opened. So the leaf cannot tell the first case from a replacement of that sample, or the second from a write that one replica has not applied yet.

**Fix.** None. Failing in the first case would fail sound queries beside `import --replace` whenever a replica is down. Asking the third replica in the second would reopen streams for most series of every live query, and it may lag too.
An exact rule needs each piece to say which entries it reflects, which changes the streams' format. There was no time to try that. The scrub finds such a replica, and raises `SluiceReplicasDiffer`.

**Test.** `TestEditsLetNoOddValuePassWhileAReplicaIsDown` and `TestASampleThatOnlyAnOddReplicaHoldsIsNeverExported` in `internal/dev/treesim`, both marked as expected to fail.
