# A second settlement counted twice

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A correction gave 221 for 120.5 with `settlement_run` R1 and then R2, or `type` Est and then Act. Even under `--replace`, so did a new `feeder_name`, or `KWH` for `kWh`.

**Cause.** `saysWhose` took any cell with a digit for an id, and any capitalised word for a name. Labels of known names had to be equal.

**Fix.** A table's key stands before its readings, so a code after them may be a status, unless it is the only label. So may a status word that is cut short, a `version`, `run` or `file` anywhere, and a thing's name beside its id. Values without digits are compared in any case. A code under an unknown name before the readings [still passes for an id](some-columns-get-a-wrong-role-unasked.md).

**Test.** `TestACorrectionReplacesWhatItCorrectsOrStops` in `internal/dev/e2e/planners`.

**Cost.** `time,site,kw,Strang` with S1 and then S2 has the same shape, and now needs `--label-column` or `--new-series`.
