# A seat that was out stayed empty

**Class:** promise. **State:** fixed before any release.

**Found by** the simulation of healing, in two of 1,880 schedules.

**How it showed.** A shard had one voter left, and never took writes again, though spares were idle.

**Cause.** In one, a shard reported a cancelled learner as out, when that had gone to another shard. The layout seated it in both, and since it answered, nothing replaced it.
In the other, the map had gone back to before a fence, and the partner had died. Only leaders reported rosters, so a spare was sent to the wrong seat.

**Fix.** A seat that is out goes to no node of another shard. One of a pair that has no leader reports its roster too.

**Test.** `TestASeatThatIsOutGoesToNoNodeOfAnotherShard` in `internal/storage/clustermap`, and `TestTheLastOfAPairTellsTheMapWhichSeatIsOut` in `internal/storage/replica`. `TestHealingsThatHaveFailed` replays the two seeds, but those seldom fail without the fixes.
