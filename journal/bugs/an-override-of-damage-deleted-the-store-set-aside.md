# After an override of damage, a store that had been set aside was deleted

**Class:** loss. **State:** fixed.

**Found by** a model that read the replicas' code against the manual.

**How it showed.** In a test of a shard in one process, A could not open its store, moved it to `damaged`, and copied a peer's. Both peers had lost one chunk, so an operator gave it up. A's scrub then deleted `damaged`, with the only sound copy of that chunk. The manual says that the folder stays after an override.

**Cause.** The scrub, and a refill that needs room, took only a new era for an override. An override of damage begins none.

**Fix.** Both also count the losses that the store has passed or takes part in.

**Test.** `TestAStoreThatWasSetAsideOutlastsAnOverrideOfDamage` in `internal/storage/replica`.
