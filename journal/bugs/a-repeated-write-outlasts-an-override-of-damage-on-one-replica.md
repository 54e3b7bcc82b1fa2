# A repeated write outlasts an override of damage on one replica

**Class:** wrong answer. **State:** fixed.

**Found by** a model that looked for the cause of [another bug](an-override-of-damage-saves-refused-values.md) elsewhere.

**How it showed.** 1,000 samples were saved and sealed, and then sent again. B was killed before its next seal, the others stopped cleanly, and the chunk was damaged on all three.
After `sluice override`, an export had none of the samples, but all 1,000, with their true values, while A or C was down. With a clean stop of B, it never had any. In the simulation, the scrub then reports that the replicas differ.

**Cause.** A repeat adds nothing to a store that has its samples. B applied it again after the override had dropped them, and so added them, which A and C never did.

**Fix.** Now [one replica salvages](../one-replica-salvages.md) after it has applied its whole log, and the others copy it. Two smaller fixes were not built. To record repeats as conflicts are recorded would cost every repeated write another round. B could copy a peer that is past the write, but only once that peer has no damage left, and a peer gives up no further damage while B is behind: a new stall.
The values are true ones. To delete the logged ranges, or import them with `--replace`, makes the replicas alike, as the [runbook](../../docs/runbooks.md#sluicedamagenotmended) says.

**Test.** `TestReplicasEndAlikeIfOneAppliesARepeatAfterAnOverrideOfDamage` in `internal/storage/replica`.
