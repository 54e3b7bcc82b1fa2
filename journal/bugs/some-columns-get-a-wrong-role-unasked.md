# Some columns get a wrong role unasked

**Class:** wrong answer. **State:** open.

**Found by** independent testers (models), and by reading the code.

**How it showed.** Each import exits with 0.

- Import `time,site,Art,kw` with `Art` as E, and the same times with W, without `--replace`. They count twice. So do both in one file, without `--duplicates`.
- Import `time,pump,kw` with the pump as `2.0`, and other times with `3.0`. The pumps share one series, and their numbers become readings.
- Import `date,interval,kw` with one row of `07-08`. It is saved at midnight, with that label.
- Import `time,Harbour,Mill` with `Shutdown` under `Mill` throughout. Harbour's readings get that label. So it is with a `site` that turns to `OK` after 2 MB.

**Cause.** Each looks like a plain table: `time,site,pump,kw`, a steady reading, a label. Only the meaning of a word tells them apart.

**Fix.** In part. Wider questions [refused plain tables](four-plain-tables-were-refused.md), so:

- A short code like `E` may be a status wherever it stands, unless its column has a known name, such as `pump`.
- Whole floats raise a question under a name like `pump`. So do one or two of them before a column like `kw`, unless their name is a known steady quantity's, like `pf`: asking at all [refused a power factor of 1.0](plain-titles-and-steady-numbers-were-refused.md). So does a range of hours under any name but a thing's.
- Numbers like `1.1` raise one under the name of an id, such as `feeder_id`. Under `feeder` they are still read as that feeder's readings, so feeders 1.1 and 1.2 merge.
- A word in place of readings raises one if it is a known word, or if [the saved samples](../saved-samples-choose-between-readings.md) have readings of that column.

**What stays open.** In a first import, `time,Harbour,Mill` with an unknown word has the shape of `Zeit,Wert,Einheit`, and nothing is saved that could tell them apart. A `site` that holds an unknown status, or turns to `OK`, likewise looks like several sites. So does, without `--replace`, a long unknown status under an unknown name or `state` before the readings, or a code like `R2` there. A device `7.0` under an unknown name still looks like a steady reading after the readings, or beside readings of unknown names. An outage with a digit, like `Error 42`, or under a name like `State Street`, becomes a label in later imports too.

**Test.** `TestNoColumnGetsAWrongRoleInSilence` in `internal/transfer/upload`, and `TestAColumnKeepsItsRoleAcrossRuns` in `internal/dev/e2e/planners`. `TestATableThatOnlyLooksPlainIsNotMisread` and `TestASecondFileThatOnlyLooksPlainStops` are expected to fail.

**Cost.** A file for each thing, with names of up to three letters under an unknown header, needs `--label-column` or `--new-series` once two meet in the cluster. A steady whole reading under an unknown name, before a column like `kw`, needs `--value-column`.
