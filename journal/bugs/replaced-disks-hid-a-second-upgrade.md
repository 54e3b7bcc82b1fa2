# Replaced disks hid a second upgrade from a restore

**Class:** loss. **State:** fixed.

**Found by** a model that tested the operator's tools independently.

**How it showed.** As in [the earlier case](a-second-upgrade-hid-a-rollback.md), a cluster went back from an upgrade and was upgraded again, but onto empty disks. A restore of a backup from each try exited 0 with none of the 20 samples that only the first had.

**Cause.** The only sign of the second upgrade was the lineage on the disks. A blank disk began none, and took none from its peers.

**Fix.** A replica begins a lineage when it meets a peer of an earlier release, as it does when it opens such a log. A disk without a lineage asks its peers for theirs until it has one, and `/-/ready` waits up to 250 ms for that.
The shard's version would be a worse sign than the peer's release: a new shard has none until all three replicas have met.
The cost: between two backups from the time of mixed releases, a replaced disk makes a restore ask, as a restart did already.

The first fix was in the restore, which asked if no disk had a lineage at the later backup, and some shard's log had no leap at the earlier one. If only one of two shards went back, the other's lineage still hid the loss. It also asked after an ordinary replacement of all disks. It is gone.
Looking for a leap in the later log shows nothing if that came after the second upgrade, and asking whenever the lineage falls would stop restores after one ordinary replacement.

**Test.** `TestARestoreAsksAboutWritesThatAWayBackFromAnUpgradeLost` on new disks, and `TestARestoreAsksAboutWritesThatOneShardsWayBackLost`, in `internal/dev/e2e/upgrade`. `TestADiskAndTheMapEndWithTheLaterOfTheirTimes` in `internal/storage/lineage`.
