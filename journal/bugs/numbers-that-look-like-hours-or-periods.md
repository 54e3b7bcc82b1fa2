# Sound tables stop if their numbers look like hours or periods

**Class:** promise. **State:** fixed.

**Found by** a model that retested [the question about periods](periods-beside-a-local-midnight-became-a-label.md), which causes it.

**How it showed.** Daily rows at local midnights stop for hours of work under `hr`, or 20 ids under `slot`. Import saves nothing, and lists the flags to add. The last release took both. Of 1,500 generated sound tables, with names chosen to meet these rules, 5 stop. Each has a single time, and readings like `6.29` under `he` or `2152` under `time`, which can be times of day.

**Cause.** Both the name and the cells fit hours or periods, which the last release saved at midnight, in silence.

**Why it stayed open for a release.** [Narrower rules](guesses-about-periods-stopped-sound-tables.md) brought the count down from 286. To pass the rest would also pass a reading a day beside its `hour`, and periods under `slot`.

**Fix.** [Roles follow from flags, types and names](../roles-follow-from-names.md), so it is no longer promised that such a table needs no flag. Import prints the command that takes it.

**Test.** `TestImportScripts` in `internal/cli`, with `testdata/import/times`, which runs each command that import prints.
