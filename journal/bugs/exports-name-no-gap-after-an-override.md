# Exports name no gap after an override

**Class:** wrong answer. **State:** open.

**Found by** a model that listed what the manual and the journal admit.

**How it showed.** After an override that gave up a saved write, an export says `complete`, and does not mention the override.

**Cause.** No disk that is left knows which series or times were lost, or whether any were. A write may be for any time.

**Fix.** An export cannot name the gap, and failing every later export of that shard would make the override useless. The trailer could say that there has been an override; that was not built. Backups do record it, as their lineage.

**Test.** `TestAnExportNamesWhatAnOverrideGaveUp` in `internal/dev/e2e/replicas`, expected to fail.
