# The nightly export went on from a run that began before the day had ended

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the clients independently.

**How it showed.** An export of `--day today` was stopped. After midnight, `--day yesterday --resume` went on from it and exited with 0. With a midnight 15 s away, 650 to 700 samples were missing; up to 12 hours of each series could be.

**Cause.** Both commands name the same range. Resuming compared the query and the checkpoint's age, but never its start with the end of the range. The comparison with the cluster skips a range that had not ended when the work began.

**Fix.** Work that began before the end of a range which has ended since is dropped, on a disk and in a bucket. Comparing it with the cluster would keep little, since every live series has grown, and is not possible with a missing shard or an older root. The part of an earlier plan is dropped too: with `--all-time` it had the same fault.

**Test.** `TestResumeDropsWorkFromBeforeTheEndOfItsRange` and `TestResumeDropsThePartOfAnEarlierPlan` in `internal/transfer/export`.
