# A partial export fails if a shard dies before its last check

**Class:** promise. **State:** open.

**Found by** a model that tested [the fix for that check](a-shard-missed-the-last-check-of-a-partial-export.md) independently. That fix brought it.

**How it showed.** A cluster had no retention, and one of its two shards was away. An export of daily sums with `--allow-partial` read the other, which then died. The export exited with 1 and `shard_unavailable`, where it should go on without a shard, and exit with 3.

**Cause.** An export that skips expired time, or has steps and began while a shard was away, checks the cutoff at its end. Every shard that the trailer does not name must answer, and the trailer cannot name one that has delivered all its series.

**Fix.** None was tried. Running the export again helps.
An export to a pipe also fails if [a shard that was away turns out to have a cutoff](a-gap-hid-the-cutoff-from-a-partial-export.md). That refusal is right, since steps that it has already written may count expired samples.

**Test.** `TestAPartialExportOutlastsAShardThatDiesBeforeItsLastCheck` in `internal/dev/e2e/retention` is expected to fail.
