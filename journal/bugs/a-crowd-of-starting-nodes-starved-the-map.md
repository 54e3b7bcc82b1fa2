# A crowd of starting nodes starved the map

**Class:** hang. **State:** fixed.

**Found by** [a run on 24 machines](../a-storm-on-24-machines.md), with 2,745 storage nodes of 192 MiB.

**How it showed.** After the first start, the map had no quorum for nine minutes, until its three placers were given 1 GiB. Their own shard kept losing its leader, and no spare became ready. After a blackout, an override spent 84 s on its first 256 shards, and 11 s on the other 544, probably for the same reason.

**Cause.** Every node asks the first placer after a start, and each link beyond a node's share is paid for from its memory for calls. 1,248 waiting requests had taken all of that. The placer could then neither dial other nodes nor accept a link from its fellows, so the round for which all were waiting never ended.

**Fix.** Links that others dial take at most a third of that memory. Those of placers, roots and the node's fellow replicas are always accepted. On a second fleet, all nodes were ready after 59 s. [The map is still slow](a-returning-site-stalls-the-placers-shard.md) at that size.

**Test.** `TestACrowdOfCallersLeavesRoomForTheNodesOwnWork` in `internal/link/transport`.
