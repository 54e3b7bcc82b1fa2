# A late reply to a fetch halted three sound replicas

**Class:** hang. **State:** fixed.

**Found by** the model of [histories and reseeds](../histories-and-reseeds.md).

**How it showed.** No disk is bad. Two leaders in turn each leave an entry that is never committed. A replica that recovers asks one of them for entries, and the reply is held up.
Meanwhile it gets a short batch of committed entries from the other peer. When the reply comes, all three halt.

**Cause.** The dead tail had a later term than the end of the short batch, so it looked like the better log. It then contradicted a committed entry, which passed for a fork.

**Fix.** Entries of a fetch that their sender does not know to be committed are ignored where they contradict a commit. The first fix missed the position that they follow, which a new fetch from that tail can contradict too. Random walks on five nodes found that after 32,000 seeds.

**Test.** `late_fetch` and `short_batch` in `internal/storage/replica/raft/testdata`.
