# Part of a remembered range lacks its warning

**Class:** wrong answer. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** Part of a remembered range can lack the warning that the look-back misses a series.

**Cause.** A series' pace is judged over the whole range, and the cache replays that verdict for any part.

**Fix.** None has been tried for what is open.

**Test.** Expected to fail: `TestPartOfARememberedRangeKeepsItsLookBackWarning`.
