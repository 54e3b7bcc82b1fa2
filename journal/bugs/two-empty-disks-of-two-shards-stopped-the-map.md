# On three machines, an empty disk in each of two shards stopped every shard

**Class:** promise. **State:** fixed before any release.

**Found by** a model that recorded clients while it replaced one disk of each shard during a full stop.

**How it showed.** Every replica said "too many of the map's disks are empty", until an operator overrode. The release before had started by itself. Three machines give the map three disks, which outlast one bad one. They were chosen from two shards, so the rule of one bad disk a shard allowed two.

**Fix.** On three machines the map's disks are the replicas of the first shard, whenever those run. With more machines the map has four or six disks, and outlasts two or three empty ones, so it keeps to two of a shard.

**Test.** `TestOnThreeMachinesOneShardKeepsTheMap` in `internal/storage/placer`.
