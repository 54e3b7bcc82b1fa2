# A frozen root kept cancelled queries for 10 s

**Class:** promise. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A root froze, and its client was killed. The tiers below kept their windows, scans and tasks until the links timed out.

**Cause.** Only the root knows of its client, and only a parent acted on silence within the second.

**Fix.** Nobody below can tell whether the client is still there, so each node [ends its work for a silent parent](../silent-parents.md) after 0.6 s. A parent that had only paused asks again.

**Test.** `TestACancelledQueryIsFreedPastItsFrozenRoot`, `TestARootThatPausesGivesTheWholeAnswer` and `TestEarlierPausesDoNotKeepANewQueryPastItsFrozenRoot` in `internal/dev/treesim`, with mutants.
`TestAKilledExportIsFreedBehindAnyRoot` in `internal/dev/e2e/bucket` has real processes and tasks, with and without TLS.
By hand, raw exports, aggregations and exports in the cluster kept their checksums through pauses of 6 s and 1.2 s beside a dead replica, also under a root of the last release.

**Cost.** A pause of over 0.6 s loses the work that had not been delivered: an aggregation below that server starts again, as does a task's file. A quiet link with open streams carries five pings a second.

**Limit.** Work that a pause has already cost once [ends only with its link](cancellation-and-memory-have-remaining-gaps.md), after 8 to 10 s. So does that of nodes and drivers of the last release.
