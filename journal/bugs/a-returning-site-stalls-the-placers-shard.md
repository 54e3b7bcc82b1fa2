# A returning site stalls the shard of the map's placers

**Class:** promise. **State:** open.

**Found by** [a run on 24 machines](../a-storm-on-24-machines.md), with 2,745 storage nodes of 192 MiB.

**How it showed.** When the 915 storage nodes of one site started together, writes waited for up to 10.6 s, and got 503 for shard 0. After a blackout, the 800 shards needed about 100 s to get through the map. Nothing was lost.

**Cause.** Every node that starts asks the first placer, and then the second. The placers are taken from as few shards as possible, so those two were the remaining replicas of shard 0, and neither answered a handshake within 5 s. Every write has a sample for that shard.
In a later profile of such a return, half of the first placer's CPU went to handshakes that it had dialled itself. We first took those for canvasses. More likely they are healing's calls to the 800 fenced replicas and to the spares, of whose links such a node keeps only 307. Making room for those also closed its idle links to its fellow replicas and placers, which then had to be dialled again, behind the crowd.

**Fix.** A node now keeps its links to its fellows. No fleet has run since, so we do not know whether that is enough. Placers on spares would keep the map's load away from writes. With 1 GiB for the first three placers, a return cost no request an error, and with [80 large shards](../../docs/deploying.md#sizing) the crowd is a tenth as large.

**Test.** `TestCallsToManyNodesDoNotPushOutTheLinkToAFavoredOne` in `internal/link/transport`. Nothing repeats the whole case, since the simulations have no model of a handshake's CPU.
