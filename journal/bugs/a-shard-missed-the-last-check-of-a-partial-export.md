# A shard that died before the last check left a partial export complete

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the fixes to partial exports independently, from a lead by another.

**How it showed.** One shard kept 5 days, and another 30. An export from the beginning with `--allow-partial` followed the first one's cutoff. The second delivered from there, and died. The export said `complete`, without the days that this shard keeps.

**Cause.** The last check, that no shard keeps what was skipped, allowed gaps as the export did.

**Fix.** At first, every shard that the trailer did not name had to answer that check. That [failed exports](a-partial-export-fails-at-its-last-check.md) whose shard died after its last samples. The check now [comes first](../one-cutoff-for-a-result.md#checking-first).

**Test.** `TestAShardThatMissesTheCheckOfACutoffDeliversNothing` in `internal/dev/e2e/retention`.
