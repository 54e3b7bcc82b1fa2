# A returning site stalls the shard of the map's placers

**Class:** promise. **State:** fixed.

**Found by** [runs on 24 machines](../a-storm-on-24-machines.md), with 2,745 storage nodes of 192 MiB.

**How it showed.** When the 915 storage nodes of one site started together, writes waited for up to 10.6 s, and got 503 for shard 0. After a blackout, the 800 shards needed about 100 s to get through the map. With the lead site silent, the map mostly had no quorum, and `sluice override --all` gave up after a minute. Nothing was lost.

**Cause.** Every node that started asked the first placer, which is a replica of shard 0, and then the others, whose rounds overtook each other. Healing's calls to the 800 fenced replicas also closed that placer's links to its fellows. [The journal](../a-crowd-at-the-map.md) has all causes.

**Fix.** A node keeps its links to its fellows, which ended the 503s on the next fleet. In a large cluster, nodes now ask a placer of their own site, which forwards their requests in batches. On [the fleet after that](../a-storm-on-24-machines.md#the-fourth-run), one override ended the blackout.

**Test.** `TestCallsToManyNodesDoNotPushOutTheLinkToAFavoredOne` in `internal/link/transport`, those of `forward_test.go` and `TestARoundThatIsOvertakenKeepsItsLongSearch` in `internal/storage/placer`, `TestTheSchedulerCallsFewReplicasOfASiteThatHasReturned` in `heal`, and `TestASurveyOfManyShardsWaitsForADarkSiteOnce` in `override`. None has a model of a handshake's CPU.
