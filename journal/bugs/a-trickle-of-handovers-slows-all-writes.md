# A trickle of handovers slows all writes

**Class:** promise. **State:** open.

**Found by** [a run on 24 machines](../a-storm-on-24-machines.md#the-fourth-run), with 800 shards in three sites.

**How it showed.** The lead site lost power during a cold night. All shards had a leader after 3.2 s, but for 20 s the roots saved only a third to a half of the writes, and senders fell up to 20 s behind. When the site returned, writes waited up to 7.9 s. Nothing was lost.

**Cause.** Likely, but not proven. Shards that had elected a replica in the third site handed over to the second, about 30 a second, from the tenth second on. After the return, all 800 handed back within 25 s.
A handover holds its shard's writes briefly, and every write has a sample for nearly every shard. So a write waits whenever any shard hands over. Writes were slow between the fourth and the tenth second too, which this does not explain.

**Fix.** None yet. The second site could win more of the elections, or the shards could hand over at the same moment. The [sizing table](../../docs/deploying.md#sizing) advises 80 large shards, which would have a tenth of the handovers.

**Test.** None yet. The tests of sites have too few shards to show it.
