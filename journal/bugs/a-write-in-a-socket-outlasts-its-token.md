# A write that waits in a socket outlasts its token

**Class:** security. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A second root lost its packets to a shard for 4 s. A write through it got 503, and `token revoke` exited with 0. The network healed, and the write was saved.

**Cause.** [The earlier fix](an-undecided-write-outlasts-its-token.md) sent its empty write only from the revoking server. That decides what a log has, but this call was still in the other root's socket.

**Fix.** Every server sends an empty write to the shards that it has called, and `revoke` names those that take none.
An empty replacement as a fence would not work: leaders refuse late samples only after a deletion.

**Test.** `TestAServerNamesTheShardsThatMayStillGetItsCalls`.

**Cost.** `revoke` exits with 3 while any server is cut off from a shard that it has written to.
