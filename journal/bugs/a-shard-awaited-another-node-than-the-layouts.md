# A shard awaited another node than the layout's, and stayed a pair

**Class:** promise. **State:** fixed before any release.

**Found by** the simulation of healing, seed 2005987.

**How it showed.** After the map had gone back, a shard stayed a pair for good beside idle spares.

**Cause.** The layout had one node in the seat that was out, and the shard's roster another. The layout's node answered, so the scheduler waited for the shard to take it back.

**Fix.** Such a seat is filled at once.

**Test.** `TestPlans` in `internal/storage/heal`.
