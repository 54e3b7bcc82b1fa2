# A repeated write that was too old got 503

**Class:** promise. **State:** fixed.

**Found by** the shard's simulation, in a run of 100,080 schedules.

**How it showed.** In two schedules, wrong clocks had moved the retention cutoff. A repeat of a write behind it got 503 in place of its refusal. No release had this fault.

**Cause.** The fix for [a repeat that meets its own replacement](a-retried-write-was-refused-for-its-replacement.md) took any refusal beside an edit for a conflict. But no edit causes a refusal for age.

**Fix.** Only a conflict gets the 503. [The two seeds](../four-failures-in-100000-schedules.md) did not fail again in five replays each, so the aimed test is the evidence.

**Test.** `TestAWriteThatIsTriedAgainIsRefusedForItsAgeBesideEdits` in `internal/storage/replica`.
