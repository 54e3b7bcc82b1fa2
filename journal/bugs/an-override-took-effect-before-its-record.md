# An override took effect before its time was recorded

**Class:** wrong answer. **State:** fixed.

**Found by** a model that followed up leads from reading the code.

**How it showed.** With a slow write of `lineage.json`, all three replicas had begun the new era before it ended. After a kill there, exports would date the loss by an earlier override, and not warn for the time between. Restores were safe, since they compare the eras.

**Cause.** The time was written after the replica had taken the override, by the call that answers the operator.

**Fix.** The replica writes it in the step that takes the override, before that step is saved or sent. Writing it before the step would also record overrides that are then not taken.

**Test.** `TestAnOverrideIsRecordedBeforeItHasAnyEffect` in `internal/storage/replica`.
Histories have since replaced this mechanism and its tests. The promise is now checked by `TestAReseedOutlastsACrashAtAnyStep`.
