# A full disk took the earlier export away from its path

**Class:** loss. **State:** fixed.

**Found by** a model that tested the clients independently.

**How it showed.** An ext4 disk had room for the new CSV, but not for one more block. The export exited with 1, and `night.csv` and its manifest were gone. They lay in `night.csv.partial`, the folder that an operator deletes to make room.

**Cause.** The earlier files were moved aside before the new manifest was written, and no error put them back. An ordinary folder was replaced by two renames, with the same gap.

**Fix.** All that needs room is written in the staging folder first, and any later error [takes the renames back](../taking-a-replacement-back.md), a failed last sync too. An ordinary folder is swapped in one call.

**Test.** `TestAnErrorAtAnyCallLeavesTheOutputAsItWas` in `internal/transfer/export`.
