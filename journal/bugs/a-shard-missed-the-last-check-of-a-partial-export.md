# A shard that died before the last check left a partial export complete

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the fixes to partial exports independently, from a lead by another.

**How it showed.** One shard kept 5 days, and another 30. An export from the beginning with `--allow-partial` followed the first one's cutoff. The second delivered from there, and died. The export said `complete`, without the days that this shard keeps.

**Cause.** The last check, that no shard keeps what was skipped, allowed gaps as the export did.

**Fix.** Every shard that the trailer does not name must answer that check. So such an export [fails](a-partial-export-fails-at-its-last-check.md) if a shard dies between its last samples and the check, and has to be run again. A tester showed that this also holds without any retention, for an export with steps that began while a shard was away: the client cannot know that such a shard has no cutoff. The trailer cannot name the shard by then, since it has delivered all its series.

**Test.** `TestAShardThatHasDeliveredMustAnswerTheLastCheck` in `internal/dev/e2e/retention`.
