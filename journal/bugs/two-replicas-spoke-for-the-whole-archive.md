# Two replicas said for all where the archive is

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model), by reading.

**How it showed.** Not on a real cluster. Two replicas of shard 0 with stale settings, beside a silent third, would have shown that the archive is elsewhere. `--release` of the cluster's own name would then have been accepted.

**Cause.** Only shard 0 was asked, and a replica that failed was left out. One with stubs and no `archive` counted as reading elsewhere.

**Fix.** All replicas are asked, and nothing is proved unless all answer. One with stubs and no `archive` does not.

**Cost.** A read of the head by each replica, for a backup or a restore. While one is down, a second store with the archive's name is treated as the archive.

**Test.** `TestOneSilentReplicaLeavesOpenWhereTheArchiveIs` in `internal/storage/replica`.
