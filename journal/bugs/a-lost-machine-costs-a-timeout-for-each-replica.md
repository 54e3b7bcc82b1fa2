# A lost machine cost a task one timeout for each of its replicas

**Class:** promise. **State:** open again.

**Found by** a model that tested in-cluster exports under faults.

**How it showed.** With 40 shards, freezing a worker and one replica of each shard made a job take 41 to 66% longer. A later job still paid 17 to 36%.

**Cause.** Only the input that holds up the merge was watched, so each task met the silent replicas one after another. After 30 s they were forgotten.

**Fix.** [A roll call](../a-roll-call-for-a-lost-machine.md) moves all inputs on silent nodes at once, and those nodes are avoided until they answer.

**It has come back.** An independent tester (a model) repeated that run on idle cores. The job again gave up on the replicas one by one, and took over twice as long. With release 94bc2de8 it did not. Which change brought that about is not known.

**Test.** `TestALostMachineCostsOneTimeout` and `TestALostMachineIsAvoidedUntilItAnswers` in `internal/dev/treesim`. They do not show its return, which has no test yet.
