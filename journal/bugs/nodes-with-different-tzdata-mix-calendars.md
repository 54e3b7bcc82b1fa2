# Nodes with different releases of tzdata mixed two calendars in one result

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the clients independently.

**How it showed.** With 2025b on one leaf and 2026c on the other, daily sums in Africa/Casablanca had one set of days for 12 of 20 identical series, and another for 8. The export was complete.

**Cause.** A zone travelled as its name, and each machine looked it up in its own database. So did the client for `--day`, each root of a parallel export, each worker, and each client of a plan.

**Fix.** [The rules travel with the name](../a-zone-travels-with-its-rules.md), from the client or else from the root. Plans, checkpoints and manifests keep them.
A resume with other rules starts again, and `verify` refuses parts that were cut by hand and follow different ones.

Listing a zone's changes with Go's `ZoneBounds` needs care. Under a yearly rule it also reports each new year, and on the last day of a leap year an end that has already passed.

A query server from before this fix reads only the name. [No such release runs beside this one any more](../only-the-last-release-runs-beside-us.md).

**Test.** `TestAnExportFollowsItsClientsCalendarOnEveryServer`, `TestThePartsOfAJobFollowOneCalendar` and `TestAnHTTPExportFollowsItsRootsCalendarAndResumesOnlyThere` in `internal/dev/e2e/bucket`;
`TestEveryZoneKeepsItsRulesOnAnotherMachine`, `TestResumeDropsWorkThatFollowedOtherRulesOfTheZone` and `TestDaysFollowTheCalendarThroughAnUpgrade`.
