# The conversion from format 1 could fill a disk with sorted logs

**Class:** hang. **State:** fixed.

**Found by** a model that checked the manual's "several times their size".

**How it showed.** A log of 100,000 series took 0.6 times its size to sort on a node of 2 GiB, 3.6 times at 256 MiB, and 8.5 times at 64 MiB. Nothing checked for that room, so a node without it would fill its disk, and try again every 2 s. No old store changes before the end, so nothing would be lost.

**Cause.** The sorter writes a file whenever its memory is full, and each file repeats the keys of its series.

**Fix.** A factor would be wrong for other keys or more series. So a node first sorts its logs without writing, which gives the exact size, and costs a second sort. It then waits until that much is free beside a second copy of its store, and names both figures.

**Test.** `TestAConversionWaitsForRoomToSortItsLogs` in `internal/storage/migrate`.
