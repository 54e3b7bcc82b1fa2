# Spares copy damage that a replaced replica could mend

**Class:** hang. **State:** open.

**Found by** the simulation of healing, in about one of 5,000 schedules, such as seed 2015237.

**How it showed.** Two replicas of a shard are away for longer than `heal_after`, and the third has a damaged file. Spares copy that store and take both seats. When a replaced replica returns with the sound file, it keeps its disk, but nothing is mended. Reads of those samples fail, and `sluice override` would give them up.

**Cause.** A seat that is out is filled by any learner that has caught up, and only voters supply mends.

**Fix.** None yet. Draining the spare in the returned node's seat brings that node back, and the others are then mended. That was tested only while the log still reached its store.
Refusing a damaged learner would stop the shard's writes for one damaged file, and for good if the others are dead. Mending from a retired disk needs a way to apply the edits that it has missed.

**Test.** `TestAReplacedReplicaMendsTheDamageThatItsSuccessorCopied` is expected to fail, and `TestADrainBringsBackAReplacedReplicaToMendItsShard` shows the way out. Both are in `internal/storage/replica`.
