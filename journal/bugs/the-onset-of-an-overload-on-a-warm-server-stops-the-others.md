# The onset of an overload on a server that has been running stops the shard for the others

**Class:** promise. **State:** fixed.

**Found by** a model that tested [the fix for overload](overload-lowers-what-a-shard-confirms.md) independently.

**How it showed.** On real processes, a root took 400 ordinary writes, and then far more repeats than its shards could compare. In the first 30 s, 12 of another root's 16 writes got 503, and then the shares took hold. Behind a root that had just started, none did.
In the shard's simulation, 400 repeats at one instant failed all 30 writes of another server, and 12 if the first had just started. So the first share can be too large as well. Repeats 4 ms apart failed none.

**Cause.** Cheap calls raise a server's share to its limit. Its first costly call then takes the whole backlog and times out, and the shard must still apply it.

**Fix.** Two were tried in the simulation, and neither was kept. After 20 cheap calls, one server sent 400 repeats at one instant. The table counts the other server's 30 writes that failed, in one run each.

| Series in a cheap call | Repeats in a request | As it is | The share falls back to twice the last call | The same, from a first share of 2 KiB |
|---|---|---|---|---|
| 1 | 1 | 16 | 0 | 0 |
| 1 | 100 | 0 | 19 | 0 |
| 100 | 1 | 30 | 11 | 0 |
| 100 | 100 | 19 | 0 | 0 |
| 3,000 | 1 | 30 | 30 | 30 |
| 3,000 | 100 | 0 | 0 | 0 |

So a share that falls back helps only a server whose ordinary calls are small, and each of its cheap bursts would then pay some ten round trips to grow it again.
Bytes say too little about cost. Only the leader can know which items meet saved samples, so a full fix has it weigh a call before it appends it, and take a part.

That is what [verdicts](../the-leaders-verdict.md) do. The leader compares a call for one second, outside the log's order, and defers the rest.

**Test.** `TestTheOnsetOfAnOverloadOnAWarmServerFailsNoOther` in `internal/storage/replica`.
