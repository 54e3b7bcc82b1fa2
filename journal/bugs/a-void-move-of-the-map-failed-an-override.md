# A void move of the map failed an override

**Class:** hang. **State:** fixed.

**Found by** a model that ran a scripted test with more seeds. Six of twelve failed.

**How it showed.** On three machines, one of a pair fell silent just as the third replica returned. `sluice override` rebuilt the map, waited for 30 s, and then failed with "no placer answers".

**Cause.** The remaining placer had begun to move the map onto all three nodes. The rebuild made that move void, but each of its further attempts still waited for the silent node, and held up all other rounds meanwhile.

**Fix.** A placer drops a move once it has accepted other members than those from which the move began.

**Test.** The second seed of "B is cut off" in `TestAGivenUpDiskAndAnOldOneAnswerOnlyUntilTheyAreReached`, in `internal/storage/replica`.
