# A root served a history without the writes that it had confirmed

**Class:** wrong answer. **State:** fixed.

**Found by** two independent testers (models), on real processes.

**How it showed.** Exports said `complete` without writes that the same root had confirmed, in three ways:

- Two disks went back to copies, and the root was frozen for 3 s while the replicas started.
- The root had been added later, so the starting replicas did not know of it.
- After an override, a partition ended, and the root turned to the history that was given up. It also confirmed hundreds of writes there, which were then lost.

**Cause.** The root knew its last confirmed entry, but only told a replica that asked, once, at its start. Its own calls and streams compared nothing, and its next write overwrote what it knew.

**Fix.** The server now puts the question itself.

- A query carries the confirmed entry of each of its shards down the tree. A replica whose [leaps](../proving-continuity.md) contradict it refuses.
  One that is only behind says so in its standing, and two such replicas are no pair. To refuse there too would have cost each read a wait for a follower that lags, which is usual.
- Before its first write in another term, a server asks the leader whether it holds that entry. A leader may have restarted behind a route that still looks good, so a reply from an unexpected term counts only after the same question.
- A later override ends the claim, since an operator has accepted that loss. So does a restart of the server.

The cost: one call for each shard and server after an election, and about 15 bytes a shard in a query's request. Beside a node of cbf88cf3, each stream is opened twice, since that refuses the new field.

The one write that discovers the new term may be saved there. It gets 503. [The second version](../keeping-a-servers-floors.md) closes the gaps that testers found in this one, and lists what is left.

**Test.** `TestAWriterConfirmsNothingInAHistoryThatLacksItsWrites`, `TestAWriterGoesOnAfterAnOverride` and `TestAReplicaSaysThatItIsBehindWhatWasConfirmed` in `internal/storage/replica`.
`TestTwoReplicasThatLackAConfirmedWriteAreNoQuorum` in `internal/dev/treesim`.
