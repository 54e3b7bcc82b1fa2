# A night stayed fresh across a changed engine

**Class:** wrong answer. **State:** fixed.

**Found by** the model that designed `--if-changed`.

**How it showed.** By reading: `--if-changed` and `verify` took an unchanged input for an unchanged result, even if a later release computed the query differently.

**Cause.** An export's input named its samples and its generator, but not the engine.

**Fix.** For steps, the root adds `promql.Edition` to the input, and so to the manifest. With another edition the servers compute the result again, and only the ranges that differ are written. Manifests of cbf88cf3 count as edition 1. The edition is a function of the query, so [the first fix that changed a value](all-time-spoiled-a-pinned-range.md), which came within the hour, costs only nights with `@`.

The build's own id would need nobody to remember the constant. But a fresh night's manifest is never rewritten, so after any upgrade, each restart of a root would compute all 430 nights of a settlement job again.

**Test.** `TestAnExportOfAnotherEngineIsComputedAgain` in `internal/transfer/export`.
