# A part replaced another of its job that the last release had written

**Class:** loss. **State:** fixed.

**Found by** a model that tested import and exports independently, as a lead.

**How it showed.** With a new plan, a client of 3d8839f wrote part 0, and a new client wrote part 1 to the same `--out`. It replaced part 0, with exit status 0 and no `--overwrite`.

**Cause.** The old manifest names no plan, so it passed for a part of an earlier run, whose borders may move.

**Fix.** Export now judges as `verify` does: a part that names no plan belongs to one that was made before it began.

**Test.** `TestAPartDoesNotReplaceOtherSeriesOfItsJob` in `internal/transfer/export`.
