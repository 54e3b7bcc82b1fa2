# Some columns get a wrong role unasked

**Class:** wrong answer. **State:** fixed.

**Found by** independent testers (models), and by reading the code.

**How it showed.** Each import exits with 0.

- Import `time,site,Art,kw` with `Art` as E, and the same times with W, without `--replace`. They count twice. So do both in one file, without `--duplicates`.
- Import `time,pump,kw` with the pump as `2.0`, and other times with `3.0`. The pumps share one series, and their numbers become readings.
- Import `date,interval,kw` with one row of `07-08`. It is saved at midnight, with that label.
- Import `time,Harbour,Mill` with `Shutdown` under `Mill` throughout. Harbour's readings get that label. So it is with a `site` that turns to `OK` after 2 MB.

**Cause.** Each looks like a plain table: `time,site,pump,kw`, a steady reading, a label. Only the meaning of a word tells them apart.

**Fix.** Lists of words for statuses and outages mended only a part of it. Now a role comes from a flag, a mapping or a reserved name, and cells can only refuse it; see [Import by a stated mapping](../import-by-a-stated-mapping.md). Text under an unknown name has no role, and whole or steady numbers there are refused as readings. A reserved name is believed, so a status under `site` becomes a site, which the guarantees state.

**Test.** `internal/cli/testdata/import/roles`, and `TestAColumnKeepsItsRoleAcrossRuns` in `internal/dev/e2e/planners`.

**Cost.** Labels under names that are not reserved need `--label-column`, or a mapping file.
