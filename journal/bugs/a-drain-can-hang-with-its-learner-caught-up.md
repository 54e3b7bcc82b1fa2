# A drain can hang with its learner caught up

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Three machines with two shards were renewed in turn, under writes. In each drain's first 0.8 s, another storage node restarted. Three of about 55 drains did not end in 25 s, while the learner said "is to take a seat in shard 1, and is at entry 832 of 832". One hang of over 60 s had ended 16 s after the learner was stopped for a restart.

**Cause.** A learner becomes a voter only once both its peers can call it back. A node looked its caller up in the topology once, when it accepted the link. A peer that had just restarted could accept the learner's link before it had heard of the added machine, and then kept that caller without an address for as long as the link lived. The learner's own calls kept the link alive, so each call back failed with "missing address".
It was rare because links are shared by name: any other link from that peer to the learner, as between two placers, carried the call back too. The simulations missed it because their network hands over the real node.

**Fix.** A link looks its caller up again for each call and each stream (`link.caller`). That costs one lookup in a map.

The same stale caller had other effects, which end too. The caller seemed to be no storage node, so a node that was being split off refused its parent's requests, and a replica logged a peer's reseed as an operator's override. A replica could not ping an added root back to measure its link, and a server could not ask an added parent for a later layout. These were found by reading.

**Test.** `TestADrainEndsIfAPeerMeetsTheLearnerBeforeItKnowsOfIt` on real processes, which hangs with release 94bc2de8, and `TestAHandlerGetsItsCallerAsTheTopologyHasItNow`.
