# An override of damage turns refused values into saved samples

**Class:** wrong answer. **State:** open.

**Found by** a model that tested the replicas independently, under random faults.

**How it showed.** 1,000 samples were saved and sealed. Another sender's values for the same times got 400. All three replicas were killed before their next seal, and the chunk was damaged on each.
After `sluice override`, a complete export showed the 1,000 refused values, and writing the true ones got 400. With a clean stop, so that nothing was applied again, the samples were absent, as they should be.

**Cause.** The log holds a write, and not its outcome. Applied again after a crash, the write waits at the lost chunk until the override has dropped that. It then finds its times free.

**Fix.** One was tried, and failed: a store remembered the ranges that it had given up, and added nothing in them until it had applied the entry of the loss.

- The replica that took the override left the refused value out. The two that mended from it knew of no range, and kept it, so the three differed.
- That replica also dropped a confirmed sample that lay between the lost ones. Only the lost chunk could tell that write from a refused one.

So a fix must save a write's refusals before it reports them, as an entry that appliers look ahead for. That is a new kind of entry and another round for each write with a conflict, and there was no time to build and simulate it.
A seal before each such answer would do too, but two senders that disagree would then cause one for every write.

**Test.** `TestAnOverrideOfDamageSavesNoValueThatWasRefused` in `internal/storage/replica` is expected to fail. `TestAnOverrideOfDamageKeepsAConfirmedSampleBetweenLostOnes` passes, and rules out the fix that was tried.
