# A growth ended a root's refusal

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** Copy the disks, write, go back, and freeze the root while they start. It refused the shard. But after `sluice grow` it exported the moved series as empty, and took other values for them.

**Cause.** Two. The root knew its floor only by the shard's number. And a new shard had none of its parent's leaps, so it took any entry with a lower term and index for one of its own.

**Fix.** A [floor](../keeping-a-servers-floors.md) belongs to the residue that its write stated, and so binds both halves. An heir gets its parent's leaps with each piece of news, and the new shard begins with them.
The root could have asked the parent instead. But a new shard would then be unreadable while its parent is down, and the parent's override would hide the child's loss.

A shard that cbf88cf3 has split off has no leaps from before its cut. At first, neither had [an heir that restarted at the cut](restarted-heirs-gave-up-their-stores.md).

**Test.** `TestANewShardMustHoldWhatItsParentHadConfirmed` in `internal/storage/replica`, with a mutant, and `TestAFloorBindsOnlyTheShardsThatAreSplitOffAfterIt` in `internal/model/stream`.
