# A cut link between two sites made two placers overtake each other for as long as it lasted

**Class:** hang. **State:** fixed before any release.

**Found by** its author (a model), in three network namespaces. The order of the placers did not change during a cut of 35 s, though it should have after 10.

**How it showed.** No request failed in that run. But two placers ran rounds without end, and each of those could overtake any other round of the map.

**Cause.** With the link between sites 1 and 2 cut, each has a quorum with site 3, and each has a first placer. Either then moves the other site's placers to the end of the order, which leaves one leader. But a move waited 2 s for all of its members, and those now include silent ones. In that time the other placer always began a later round.

**Fix.** A move waits only for the members that join.

**Test.** `TestACutLinkLeavesOnePlacerLeading` in `internal/storage/placer` failed in 30 of 30 runs before, and passes in 100 of 100.
