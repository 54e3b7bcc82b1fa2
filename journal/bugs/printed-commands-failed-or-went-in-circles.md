# Printed commands failed, or went in circles

**Class:** outage. **State:** fixed.

**Found by** the seeded tests of import, once they ran every printed command: 64 failures in 1,000 tables.

**How it showed.** Nothing wrong was saved.

- Beside a row of units, or near autumn's long day, import offered to drop the column that tells two meters apart. That command ended in a clash.
- An offered column of times lacked the `--time-unit` or `--date-order` that it needs, or left no readings.
- With `year,month,day` and ids like `2104-01` under an unknown name, no command made them labels.
- For `07-08` under `period`, it offered `--period`.
- After `--drop-label pump` it offered `--label pump=2.0`, which brought back the first question, without end.

**Cause.** The search for clashes gave up on a whole table if any row might repeat a time. The other commands were made without a look at the cells.

**Fix.** Only the rows without a time, or in the repeated hour, are left out of that search. A choice of times is tried on a cell. A column that `--label` overrules raises no question.

**Test.** `TestAMadeUpTableIsReadExactlyOrAskedAbout` in `internal/transfer/upload`, and `TestAColumnKeepsItsRoleAcrossRuns` in `internal/dev/e2e/planners`.

**Cost.** None for a table without a question. A command can still clash beyond the first 2 MB.
