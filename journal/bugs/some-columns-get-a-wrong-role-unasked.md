# Some columns get a wrong role unasked

**Class:** wrong answer. **State:** open.

**Found by** independent testers (models), and by reading the code.

**How it showed.** Each import exits with 0.

- Import `time,site,Art,kw` with `Art` as E, and the same times with W, without `--replace`. They count twice. So do both in one file, without `--duplicates`.
- Import `time,pump,kw` with the pump as `2.0`, and other times with `3.0`. The pumps share one series, and their numbers become readings.
- Import `date,interval,kw` with one row of `07-08`. It is saved at midnight, with that label.
- Import `time,Harbour,Mill` with `Shutdown` under `Mill` throughout. Harbour's readings get that label. So it is with a `site` that turns to `OK` after 2 MB.

**Cause.** Each looks like a plain table: `time,site,pump,kw`, a steady reading, a label. Only the meaning of a word tells them apart.

**Fix.** None. Wider questions [refused plain tables](four-plain-tables-were-refused.md). Flags that name the columns avoid it.

**Test.** `TestNoColumnGetsAWrongRoleInSilence` in `internal/transfer/upload`, expected to fail.
