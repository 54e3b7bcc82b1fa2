# Replaced disks hid a second upgrade from a restore

**Class:** loss. **State:** fixed.

**Found by** a model that tested the operator's tools independently.

**How it showed.** As in [the earlier case](a-second-upgrade-hid-a-rollback.md), a cluster went back from an upgrade and was upgraded again, but onto empty disks. A restore of a backup from each try exited 0 with none of the 20 samples that only the first had.

**Cause.** The only sign of the second upgrade was the lineage on the disks, and a refilled disk begins none.

**Fix.** A restore asks if no disk had a lineage at the later backup, and some shard's log had no leap at the earlier one. A leap in the earlier log would show the way back by itself.
The first idea looked for a leap in the later log, but one that comes after the second upgrade shows nothing. Asking whenever the lineage falls would stop restores after one ordinary replacement.
If only some shards of a cluster go back to the old release, and get all new disks before the next backup, the others' lineage still hides it. The manual's way back is for the whole cluster.

**Test.** `TestARestoreAsksAboutWritesThatAWayBackFromAnUpgradeLost` in `internal/dev/e2e/upgrade`, on new disks.
