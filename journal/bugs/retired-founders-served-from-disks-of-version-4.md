# Retired founders served from disks of version 4

**Class:** wrong answer. **State:** fixed before any release.

**Found by** the random walks, which then left the case out.

**How it showed.** A shard had moved off its three first nodes. Those came back on disks from before the upgrade, and answered as the shard to any server that knew only the topology file.

**Cause.** Before version 5 a replica did not wait for the map, and did not heed its roster.

**Fix.** A cold start waits up to 2 s for the map, as for the roots, and takes version 5 if the map has a roster. It cannot insist, since a cluster that is being upgraded has no map.

**Test.** `TestRetiredFoundersOnDisksFromBeforeVersion5DoNotServe` in `internal/storage/replica`.
