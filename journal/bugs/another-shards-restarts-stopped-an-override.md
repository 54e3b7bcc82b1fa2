# Another shard's restarts stopped an override

**Class:** outage. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Shard 0 waited for a silent replica. Shard 2 had a dead replica, and one that restarted every few seconds. `override --shards 0` was refused as a late copy for 45 s and more.

**Cause.** Its [ticket](an-admin-ticket-outlives-its-state.md) stood for the troubles and revisions of all shards. Those changed while each survey waited for the silent node.

**Fix.** The ticket of an override or acknowledgement stands for the map, and for the shards that the request lists. It can give up nothing in another.

**Test.** `TestTheTicketOfAnOverrideEndsOnlyWithTroubleInItsShards`.

**Cost.** None. `--all` still stands for every shard, so beside a replica that keeps restarting the operator must list them.
