# Successors confirmed the retention that heirs had guessed

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model), by reading. We reproduced it in the simulator.

**How it showed.** Three heirs with a stale retention form a shard, and [abstain](heirs-took-their-settings-from-each-other.md) since their parent has yet to tell its own. Two are drained, or get new disks, with the same stale file. The shard's old days expire.

**Cause.** A newcomer that had heard all its peers took their word even if all abstained, as the founders of a new cluster must. Two such newcomers were a majority.

**Fix.** In a shard that has been split off, a newcomer whose peers all abstain does so too, and asks the parent.

**Test.** `TestTheSuccessorsOfHeirsDoNotConfirmTheirGuess`, with a mutant.

**Cost.** Such a shard expires no further day until its parent answers.
