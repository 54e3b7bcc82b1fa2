# A partial export fails if a shard dies before its last check

**Class:** promise. **State:** fixed.

**Found by** a model that tested [the fix for that check](a-shard-missed-the-last-check-of-a-partial-export.md) independently. That fix brought it.

**How it showed.** A cluster had no retention, and one of its two shards was away. An export of daily sums with `--allow-partial` read the other, which then died. The export exited with 1 and `shard_unavailable`, where it should go on without a shard, and exit with 3.

**Cause.** An export that skips expired time, or has steps and began while a shard was away, checks the cutoff at its end. Every shard that the trailer does not name must answer, and the trailer cannot name one that has delivered all its series.

**Fix.** The last check is gone. The cutoff is [checked before anything is read from it](../one-cutoff-for-a-result.md#checking-first), and a shard that misses that check is missing from the export.

**Test.** `TestAPartialExportOutlastsAShardThatDiesBeforeItsLastCheck` in `internal/dev/e2e/retention`.
