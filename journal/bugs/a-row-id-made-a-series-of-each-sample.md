# An id for each row made a series of each sample

**Class:** wrong answer. **State:** fixed.

**Found by** a model that used import as a newcomer would.

**How it showed.** Three meters with a column `measurement_id` became 180 series of one sample, with exit status 0. `sum(kw)` gave 150 for 30.

**Cause.** A name with a word like "measurement" in it was a sure label, and skipped the check against all the input.

**Fix.** [Roles follow from flags, types and names](../roles-follow-from-names.md). Only the id of a known thing is a sure label. Any other must not change within a series.

**Test.** `TestImportScripts` in `internal/cli`, with `testdata/import/text`, which runs each command that import prints.
