# `--table-keep 6m` and `--keep-local 6m` meant six minutes

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Both were taken without a word. The first deletes old snapshots for good, and the second leaves the bucket as the only copy of every finished day.

**Cause.** Only `backup --keep` had a guard, in code of its own.

**Fix.** All three flags use `timing.ParseKeep`. A topology file that has such a value still opens.

**Test.** `TestNoTimeToKeepIsTakenForMinutes` in `internal/dev/e2e/nightly`.
