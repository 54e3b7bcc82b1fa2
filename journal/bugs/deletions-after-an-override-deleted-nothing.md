# After an override, deletions could get 204 and delete nothing

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the store independently.

**How it showed.** A's disk is full, and 60 writes and a deletion cannot be sealed. Then only A's store is left, and an operator goes on from it. A new deletion gets 204, and all three replicas still export its 10,000 samples as `complete`. The last release does not adopt such a store, so it lacks the bug.

**Cause.** A segment records the last deletion that it has been checked for. On a full disk, jobs carry out deletions that are not yet durable, so that index can lie beyond the store's own. That counted on the same entries being applied again.
An override gives those indexes to new entries. A new deletion among them looked as if it had been carried out already.

**Fix.** A store that opens lowers each such mark to its durable index. That covers copies of it too. If the old deletion is applied again, it costs one more inspection of the segment.
The other choice was to count the mark as part of what the store may hold, as for a mend. But a store with a full disk could then lend no snapshot, and would answer no read after a restart until it had applied those entries again.

**Test.** `TestADeletionThatTakesTheIndexOfALostOneDeletes` in `internal/storage/store`.
