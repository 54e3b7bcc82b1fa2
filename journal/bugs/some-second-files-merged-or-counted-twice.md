# Some second files merged or counted twice

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** With `--replace`, `Quay Substation` over `time,Feeder 1,Feeder 2` overwrote Mill, and `Substation 1` over feeders 1 and 2 overwrote `Substation 2`. `Phase A` and `Phase B` over `time,kw` merged. Corrections counted twice from feeder `f1` to `F1`, from `forecast` v1 to v2, and from one `tenant` of a building to another.

**Cause.** Columns of feeders, and a first row with the title's number, were taken to say whose a table is. A phase counted only at the same times. Ids were looked up in one case only. A `forecast` or `tenant` before the readings passed for a key.

**Fix.** Each now raises a question.

**Test.** `TestATitleNeedsNoKnownWordToKeepItsTableApart`, `TestATitledSecondFileIsOfferedTheLikelyCommandFirst` and `TestACorrectionReplacesWhatItCorrectsOrStops` in `internal/dev/e2e/planners`.

**Cost.** These need a printed flag: a correction of columns of feeders under a substation's name, the second day of `time,kw` under `Phase A`, and a file for each tenant of a building.
