# A site that has just returned stands in slowly

**Class:** hang. **State:** open.

**Found by** an independent tester (a model), on real processes in three sites with six shards, on a busy machine.

**How it showed.** The site that leads the map lost power until all its replicas were fenced, and returned. Half a second later a second site died. In four turns, writes stopped for 6, 8, 39 and 38 s, and then went on without an operator. If the second site died 8 s after the return, they stopped for 0.7 s. The simulation, with 12 shards, gives 10 to 18 s and 0.75 s.

**Cause.** This is from reading the code, and is not proved. Three of the six placers that answer have just restarted, and are not yet sure of their disks. So each round of the map waits for `coldGrace`, 1 s, and its canvass waits for the dead site. Every shard needs the map for its stand-in. Their requests run such slow rounds at several placers, which overtake each other until `requestTimeout` ends them after 30 s.

**Fix.** None was tried. One round that finishes makes the restarted placers sure, and later rounds quick. So the likeliest fix is that an overtaken placer waits for as long as a slow round takes before it tries again.

**Test.** `TestASiteThatHasJustReturnedStandsInQuickly` in `internal/storage/replica` is expected to fail. `TestASiteThatReturnedSecondsAgoStandsInQuickly` differs only in a gap of 8 s, and passes. Both wait for the first site's fences: without those, a shard [waits for the dead site](two-sound-replicas-wait-for-the-third.md).
