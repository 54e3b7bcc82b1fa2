# One fault in each shard cost the map its quorum

**Class:** promise. **State:** fixed before any release.

**Found by** a model that recorded clients while it gave each shard one fault at once.

**How it showed.** On three machines, after a full stop with an empty disk in each of two shards, every replica said "too many of the map's disks are empty". With six placers, one replica of each of three shards died, and the next restart of any of their peers waited for the map. Both needed an override, and the release before had gone on by itself.

**Cause.** The placers were at most two of a shard, so that the map would outlast a whole shard. But one fault in every shard is what the cluster promises to bear, and that could then hit half of them.

**Fix.** They come from as few shards as machines and racks allow. Six are two whole shards, so one fault a shard leaves four. A shard that is down as a whole now pauses the map, if it is one of those. On four or five machines the placers are one shard and one more node, so a fault in both shards still leaves only two of four.

**Test.** `TestOnThreeMachinesOneShardKeepsTheMap` and `TestWhoKeepsTheMap` in `internal/storage/placer`.
