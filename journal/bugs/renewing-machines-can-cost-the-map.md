# Renewing machines can cost the map

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.**

- All four storage machines were renewed (add, drain, switch off, remove) through one of two roots. The other never found the map again, answered 503 to named tokens, and advised an override. After restarts in turn, both did.
- Of 15 machines, the six with the map were renewed, and the roots restarted. A dead replica of an untouched shard was never replaced, and a restart of a second stopped the shard.

**Cause.** A node learned of new placers only from its own requests, which can be six hours apart, and could ask only nodes that were gone by then. A root took a list by hearsay if it had none, from whichever node answered last, and never corrected it.

**Fix.** [The first placer tells the nodes where the map is, and a node that misses it searches](../finding-the-map.md). The status and the override canvass all storage nodes before they believe that there is no quorum.

**Cost.** Without a quorum, the status takes one canvass longer, which is a second or two beside silent machines.

**Test.** `TestANodeFindsTheMapThoughAllPlacersThatItKnowsAreGone`, `TestARootThatKnowsNoPlacerNeitherAdvisesNorMakesAnOverride`, and on real processes `TestAFleetWhoseMachinesAreAllRenewedOutlastsAFault`.
