# A partial export replaced a whole one

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** A job with `--allow-partial` ran again while a shard was down, and replaced 19,200 samples by 10,848, just when the cluster could not make them again.

**Cause.** The check ran only for jobs with `--if-changed`.

**Fix.** It runs for every export, and `--overwrite` passes it. A second tester showed that a partial export still replaced a less partial one, so the check now goes by each shard. Another day's export is still replaced, since that is what a job with one path asks for.

**Test.** `TestAnExportThatLacksMoreShardsReplacesAnotherOnlyIfAsked` in `internal/transfer/export`.
