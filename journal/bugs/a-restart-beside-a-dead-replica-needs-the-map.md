# A restart beside a dead replica needs the map

**Class:** hang. **State:** open.

**Found by** a model that killed one replica of each shard, and by the simulation: a rebuilt map had two placers, and one died before the map had grown again.

**How it showed.** C is dead, the map has no quorum, and A restarts. The shard waits for the map, or for `sluice override`, which rebuilds the map and loses nothing. Commit fd531f7c went on.

**Cause.** A may have let C stand in, and have forgotten that on an old disk. B cannot know.

**Fix.** Only on three machines, where [pairs are fixed](../fixed-pairs.md). Elsewhere a pair could fix itself once it finds the map down, but a death in that time would then need an override that may lose writes. That was not built.

**Test.** `TestARestartBesideADeadReplicaNeedsNoMap` in `internal/storage/replica` is expected to fail.
