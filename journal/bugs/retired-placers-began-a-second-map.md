# Retired placers began a second map beside the true one

**Class:** wrong answer. **State:** fixed before any release.

**Found by** the simulation of growing, in one of 5,000 schedules.

**How it showed.** Three retired placers returned on their first disks. The map forked, and a shard never got its third replica again. With other timing the second map would have replaced the true one.

**Cause.** They asked only nodes that held no later map, and nothing ended a fork.

**Fix.** They [ask all nodes first](../asking-around-for-another-map.md), and `sluice override --keep-map` ends a fork.

**Test.** `TestFormerPlacersOnOldDisksFindTheirSuccessors` and `TestAnOperatorKeepsOneLineOfAForkedMap` in `internal/storage/placer`, and `TestALineFromOldDisksOutrunsNothing` in its `register`.
