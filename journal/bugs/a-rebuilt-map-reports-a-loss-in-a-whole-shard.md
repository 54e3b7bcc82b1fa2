# A rebuilt map reports a loss in a whole shard

**Class:** promise. **State:** open.

**Found by** an independent tester (a model). A trace of `TestGrowing` shows it too.

**How it showed.** A shard has had an override, which is acknowledged. Later all placers lose their `map` folder at once, and the shard's three replicas restart with whole disks. The override that rebuilds the map overrides that shard again. No sample is lost, but exports exit with 3, and backups are refused, until the operator acknowledges again.

**Cause.** Only a replica that has recovered reports its history to a rebuild, and after a cold start none recovers without the map. So the new map lacks the reseed, each replica blocks with "its disk has had a reseed that the map does not know", and the override ends that wait with another.

**Fix.** None was tried. Letting any unrecovered replica report would be small, but its disk may be an old copy, whose history the map would then take for current with no word of a loss. A safe rule needs all three nodes of the roster to agree, and must be tried against retired nodes on old disks.

**Test.** `TestARebuiltMapLeavesAWholeShardAloneAfterAnEarlierOverride` in `internal/storage/replica` is expected to fail.
