# An override gives up beside the map that it has rebuilt

**Class:** promise. **State:** fixed.

**Found by** a model, in a run of the tests.

**How it showed.** All disks were lost. An override failed with "rebuilding the map: a later round has begun", though the map had been answering for 12 s. Nothing was lost, but the operator would have had to run it again.

**Cause.** By the trace, the forced round had taken effect, and the rounds of the restarting replicas then overtook each of its repeats. The override took that for a map without a quorum.

**Fix.** After such a failure it reads the map, and goes on if that answers.

**Test.** `TestOneOverrideSufficesWhenAllDisksAreLostAgain` in `internal/storage/replica` met it once, by a race. No scripted case forces it yet.
