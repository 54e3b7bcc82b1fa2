# `init` deleted a running spare's map

**Class:** loss. **State:** fixed; cbf88cf3 has it.

**Found by** an independent tester (a model), on real processes.

**How it showed.** `sluice init --name` for three running spares exited 0, and deleted three of the map's six copies. After a restart with one empty disk, no shard ran.

**Cause.** Only the store had a lock, and a spare has no store. `init` also deleted a replica's note of the layout before it refused that folder.

**Fix.** A storage node and `init` lock the data folder itself. `init` also refuses a stopped spare that has a copy of this cluster's map, and deletes the layout last.

**Test.** `TestInitRefusesARunningSpare` in `internal/dev/e2e/healing`, and `TestFormattingRefusesACopyOfTheClustersOwnMap` in `internal/storage/placer`.

**Cost.** To begin again with the same topology file, the spares' folders must be emptied too.
