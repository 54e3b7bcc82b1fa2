# Spares copy damage that a replaced replica could mend

**Class:** hang. **State:** fixed.

**Found by** the simulation of healing, in about one of 5,000 schedules, such as seed 2015237.

**How it showed.** Two replicas of a shard are away for longer than `heal_after`, and the third has a damaged file. Spares copy that store and take both seats. When a replaced replica returns with the sound file, it keeps its disk, but nothing is mended. Reads of those samples fail, and `sluice override` would give them up.

**Cause.** A seat that is out is filled by any learner that has caught up, and only voters supply mends.

**The first way out did not hold.** Draining the spare in the returned node's seat brings that node back, and a test showed that the others are then mended. That test failed now and then.
In those runs the log had been trimmed past the returned store, which therefore needed a copy. A store with samples takes only a sound copy, every source was damaged, and the sources asked only each other. So it never became a voter.
A real shard that takes writes would nearly always have ended there.

**Fix.** A replica remembers which nodes without a seat call it. When its peers cannot supply a mend, it tries again with those nodes too. The store's rules for a peer that is behind apply unchanged.
A node is asked only if this replica's committed entries provably include its own, with no override between, and its store is not ahead of its log. Its refusals do not count: an empty learner's "out of step" would otherwise start a needless refill.

Refusing a damaged learner was rejected: it would stop the shard's writes for one damaged file, and for good if the others are dead.

**What it cannot do.** A retired disk lacks what was written after it left. If the damaged blocks hold such samples, they are lost everywhere, as before.

**Test.** `TestAReplacedReplicaMendsTheDamageThatItsSuccessorCopied`, `TestAReplacedReplicaMendsAShardWhoseLogHasLeftItBehind`, `TestADrainBringsBackAReplacedReplicaToMendItsShard` and `TestOnlyAGuestOfTheShardsOwnLineSuppliesAMend` in `internal/storage/replica`, with two mutants.

**Cost.** While such a node calls, a mend that fails is tried twice in each round. No format or message changes.
