# Numbers of devices that neither name nor rhythm shows are read as readings

**Class:** wrong answer. **State:** fixed.

**Found by** the model that fixed [the numbers of panels](numbers-of-panels-became-readings.md).

**How it showed.** `time,pump,kw`, with pumps 1 and 2 that never report at one time, gives a series `pump` and one `kw`. So does a name like `room` if the devices report in no rhythm, or only a few times. Import does say that it takes the column for values.

**Cause.** Cell for cell, such a table may have the stage of one pump.

**Why it stayed open for a release.** To stop at every column of a few whole numbers would refuse states, stages and counters that import rightly. `--label-column` gives the right result.

**Fix.** [Roles follow from flags, types and names](../roles-follow-from-names.md). Whole numbers under an unknown name, beside other numbers, stop the import.

**Test.** `TestImportScripts` in `internal/cli`, with `testdata/import/numbers`, which runs each command that import prints.
