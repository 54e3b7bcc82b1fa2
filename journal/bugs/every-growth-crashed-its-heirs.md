# Every growth crashed its heirs

**Class:** crash. **State:** fixed.

**Found by** an independent tester (a model), ten minutes after the change that caused it. No release has it.

**How it showed.** `sluice grow` never ended, and every spare that was to take a new shard had panicked.

**Cause.** The fix for [a starved map](a-crowd-of-starting-nodes-starved-the-map.md) looks up a node's fellow replicas for each link that it accepts. An heir has a seat in a shard that does not exist yet. The change had been tested only with the links' and the node's own packages.

**Fix.** An heir has no fellows until the split.

**Test.** Every end-to-end test of growth, in `internal/dev/e2e/growing`.
