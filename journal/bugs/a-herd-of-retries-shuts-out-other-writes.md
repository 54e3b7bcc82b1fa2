# Beside a shard without a quorum, writes to sound shards were refused

**Class:** promise. **State:** fixed.

**Found by** the test suite, in 3 of 98 runs on a busy machine.

**How it showed.** One shard of a small cluster has no quorum, and 100 senders keep trying it through a root of 64 MiB. A write that avoids that shard is promised to go on, or to queue. Now and then it got 503.
It came again in 1 of 77 runs at a load of 120 on 32 cores: "earlier requests wait for them, so retry later".

**Cause.** The senders return in herds, and two places refused a newcomer at once, though each of the herd holds its room for only a moment. The ledger's queue has 30 places at that budget, and sheds the latest arrival.
And the gate refuses a writer when its slots and the ledger's room for connections are full. The first guess was the gate alone, since an earlier attempt had counted its room; the failure that came was the queue's.

**Fix.** Writers are no longer shed from the queue, since the gate bounds their number and their memory already. At the gate a writer waits up to 2 s for room.
That time counts from when it connected, and not from when it was accepted. Otherwise writers would hold the spare slots in turn, and a health check behind a backlog of thousands would wait for minutes.
Waiting only "until the overload has lasted 2 s" was considered, but one admission would end each overload, and begin a new wait.
The cost: while a root has more writers than room, health checks and new readers wait up to 2 s in the backlog, where they were answered at once. macOS does not tell a connection's age, so they may wait longer there.
Failing stalled writes sooner, and closing their connections, had been tried before and did not help.

**Test.** `TestAHerdOfWritersWaitsForRoom` in `internal/httpapi/gate`, and `TestAShardWithoutAQuorumStopsOnlyItsOwnWrites`, which is unchanged.
