# Some sound tables that went in before now stop

**Class:** promise. **State:** fixed.

**Found by** a model that tested the fixes to import independently.

**How it showed.** `time,Stall,value`, with stalls that report at irregular moments, asks for `--label-column`. A row for each day with the columns `power1` to `power24`, for 24 devices, asks for `--period` or `--value-column`. Nothing is saved. The last release took both rightly.

**Cause.** The first has the very cells of one meter with a changing status, and the second those of one meter's hours. The last release read those wrongly, in silence.

**Why it stayed open for a release.** None exists but by the names, and [more of those are now known](names-and-titles-stopped-sound-tables.md). Two rules were weighed and not built. To pass any label whose parts take turns at irregular times would pass the status of a meter that is read by hand. To pass parts that take turns evenly would pass a column of weekdays. A question costs less than a wrong sum.

**Fix.** [Roles follow from flags, types and names](../roles-follow-from-names.md), so it is no longer promised that such a table needs no flag. Import prints the command that takes it.

**Test.** `TestImportScripts` in `internal/cli`, with `testdata/import/text`, which runs each command that import prints.
