# After an override of damage, a store that had been set aside was deleted

**Class:** loss. **State:** fixed.

**Found by** a model that read the replicas' code against the manual.

**How it showed.** In a test of a shard in one process, A could not open its store, moved it to `damaged`, and copied a peer's. Both peers had lost one chunk, so an operator gave it up. A's scrub then deleted `damaged`, with the only sound copy of that chunk. The manual says that the folder stays after an override.

**Cause.** The scrub, and a refill that needs room, took only a new era for an override. An override of damage begins none.

**Fix.** Both also count the losses that the store has passed or takes part in.
That was not enough, as a tester showed on real processes. When A's next store could not be opened either, its new, empty one knew of no loss. A refill without room then deleted a store in `damaged`, in one of three runs the one with the last sound copy.
So a replica that is about to delete such a store says so when it asks for the snapshot, and a peer that knows of an override refuses. The count in the snapshot's manifest would not do, since it is only that of the last seal. The refill then waits for room, or for an operator to delete the folder.

**Test.** `TestAStoreThatWasSetAsideOutlastsAnOverrideOfDamage` and `TestAStoreThatWasSetAsideBeforeAnOverrideOfDamageMakesNoRoomForARefill` in `internal/storage/replica`.
