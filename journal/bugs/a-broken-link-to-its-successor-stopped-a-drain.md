# A broken link to its successor stopped a drain

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A replica is cut off from one spare, and drained. That spare takes its seat, but `sluice drain` never returns.

**Cause.** A retired node empties its disk only on the word of all three voters, and asked each directly.

**Fix.** It still needs all three. After 10 s it also asks its successor through another voter. Choosing another spare would not help with a link that breaks later.

We first relayed to any voter. But `TestARetiredDiskIsEmptiedOnlyOnTheWordOfThreeWholeVoters` requires that a node which is cut off from a former peer keeps its disk, so that drain still waits for the link.

**Test.** `TestADrainedNodeLeavesWithoutALinkToItsSuccessor`, with a mutant.

**Cost.** Such a drain takes about 10 s longer than others. It still waits if one of the three nodes involved runs cbf88cf3.
