# A root behind a firewall was taken for dead, and its deletion erased a later write

**Class:** loss. **State:** fixed.

**Found by** a model that tested the replicas independently, under faults.

**How it showed.** Just as one root got a deletion, a firewall in front of it began to answer with resets. `sluice delete` exited with 0 through another root, and the correction was saved. The firewall opened within 3 s, and the correction was gone, in 5 of 5 runs.

**Cause.** If the client's connection had been cut, a withdrawal counted every server whose port refused a connection as dead. A firewall that rejects does both at once. The root never heard of the withdrawal, and went on repeating the deletion.

**Fix.** [The shards decide](../withdrawals-in-the-log.md) whether an attempt still counts, so nobody guesses whether a server has died. The API's `cut` is ignored.

**Test.** `TestAWithdrawnDeletionFromAServerThatWasCutOffErasesNothing` in `internal/storage/replica`, in the case of a lost call. It fails if the leader's check is taken out.
