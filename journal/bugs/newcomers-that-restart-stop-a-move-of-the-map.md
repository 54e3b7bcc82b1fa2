# Newcomers that restart stop a move of the map

**Class:** hang. **State:** fixed before any release.

**Found by** the register's simulation.

**How it showed.** A move replaces most placers, and they restart between their promises and the value. The map then waits for `sluice override`.

**Cause.** A node that has accepted nothing cannot be told from one that has lost its disk.

**Fix.** A move begins only once no newcomer's disk is empty. Until then a round just gives them the value. Moving one placer at a time would also have done, but passes through sets that nobody would choose.

**Test.** `TestAMoveOutlastsARestartOfItsNewcomers` in `internal/storage/placer/register`. The simulation no longer excuses a schedule that ends so.
