# Ordinary names and titles stopped sound tables

**Class:** promise. **State:** fixed.

**Found by** a model that tested the fixes to import independently.

**How it showed.** `time,Raum,value` with irregular times asked for `--label-column`, `cell1` to `cell96` for `--period`, and `Est. time` and `Zeit (Ist)` for `--tz`. A title that lists a maximum and a minimum with their times was refused as a first table. The last release took them all rightly.

**Cause.** The new checks knew only a few words for things, nearly all English. They took `est` and `ist` for zones however they were spelt, and any two timed rows under a header for a table.

**Fix.** Import knows the words for meters, devices and rooms in more languages, and cells, modules and panels. `Est.`, a leading `est`, `Ist`, and `ist` after `Zeit` are no zones. A row of a title that is named after a statistic does not count, unless its name repeats. [Other names still ask](sound-tables-that-look-like-faulty-ones.md).

**Test.** `TestThingsMayHaveNamesInOtherLanguages` and `TestATitleMayListExtremes` in `internal/transfer/upload`. `TestCellsOfABatteryAreNoPeriods` and `TestOnlyWhatIsSpeltLikeAZoneNeedsTheFlag` in `internal/format/mapping`.
