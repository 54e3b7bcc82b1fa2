# Newcomers that restart stop a move of the map

**Class:** hang. **State:** open.

**Found by** the register's simulation.

**How it showed.** A move replaces most placers, and they restart between their promises and the value. The map then waits for `sluice override`.

**Cause.** A node that has accepted nothing cannot be told from one that has lost its disk.

**Fix.** None yet. Moving one placer at a time would end it. The window is one round trip.

**Test.** `TestAMoveOutlastsARestartOfItsNewcomers` in `internal/storage/placer/register` is expected to fail.
