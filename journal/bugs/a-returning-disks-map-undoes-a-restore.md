# The map on a disk that returns undoes a restore

**Class:** loss. **State:** fixed.

**Found by** a model that wrote the tests of histories without having written the code, in the shard's simulation. Release fd531f7c halted the shard instead.

**How it showed.** A shard had an override. Then all its disks, and with them every copy of the map, went back to copies from before, and it saved new writes. B's later disk returned. A and C set their disks aside, copied B, and answered without the new writes. Those stay in `overridden`. It takes three bad disks at once, and then a fourth from the abandoned line.

**Cause.** The map has forked, and ballots order its two lines as if they were one. B's has had more rounds, so the next round takes it for the latest. By that map, the override gave up what A and C hold. A reseed that loses nothing halts the shard in the same case, since no disk may be beyond it.

**Fix.** Each value of the map [lists the cold rounds that it descends from](../a-map-that-outlasts-old-disks.md#forks). A round that meets two lines fails. Shards that run go on, and those that start wait until that disk is emptied, or [an operator keeps one line](../asking-around-for-another-map.md). An abandoned line in which an operator has rebuilt the map is still not noticed. Other ideas:
- A value whose ballot is above every promise of a majority is of another line. But the returning member's first round raises those promises.
- Two voters that still run in a history which the map has ended contradict the map. That misses a shard that starts as the disk returns.
- The map lists a random id for each cold start, and a replica obeys no map that lacks the last one which it saw. That is exact, but the list grows.
- A quorum of sure members ignores the others. That too misses a cluster that starts as the disk returns.

**Test.** `TestADiskThatReturnsWithAnOverrideCostsARestoredShardNoWrite` in `internal/storage/replica`, and `TestADiskFromAnAbandonedLineUndoesNothing` in `internal/storage/placer/register`.
