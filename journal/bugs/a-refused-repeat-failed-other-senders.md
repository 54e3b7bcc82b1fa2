# A sender that repeated lost samples failed the other senders' writes

**Class:** hang. **State:** fixed.

**Found by** a model that tested the fix for [such repeats](a-repeat-of-lost-samples-stopped-the-shard.md) independently.

**How it showed.** One chunk was damaged on all three replicas, and known to be. Two senders repeated it after each 503, as Prometheus does. In 30 s, 30 other senders of live samples
got 121 writes saved and 90 failed, each after about 10 s.

**Cause.** The leader refused the whole call, in which the query server had gathered many requests. The server took that for a shard in trouble, and sent the same call again for 10 s. The shard's queue waited behind it.

**Fix.** The refusal names the item. The server fails that item's request at once, and sends the rest again. The same run now saves all 21,920 writes, the slowest in 0.2 s.
The refusal stays an error with the old code, and is no new outcome, so a query server of the last release still knows that nothing was appended. Such a server waits as before.
Each refused request costs its call one more round trip.

**Test.** `TestARepeatOfLostSamplesHoldsUpNoOtherSender` in `internal/storage/replica`.
