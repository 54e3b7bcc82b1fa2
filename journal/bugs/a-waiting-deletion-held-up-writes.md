# A waiting deletion's expression held up writes and cancellation

**Class:** hang. **State:** fixed.

**Found by** a model that tested the store independently, and one that tested the guards.

**How it showed.** After a deletion of 500 customers by `(?i).*name1.*|...`, one request with 19,500 late readings stopped all writes of the shard for 31 s. Behind `\d*\d*...[yz]` of 120 KB, a repeated write did so for over 60 s.
Beside a deletion of 2,000 names, a cancelled export kept its scans for 3.5 to 4.5 s.

**Cause.** Apply and scans try each waiting deletion on each series that they look up, with no context. A leader limited a deletion's memory, but not its time. A scan charged every deletion the same effort, and so looked at its context too seldom.

**Fix.** These expressions now take [one look-up for each character](../matching-with-a-table.md). A leader also adds up the work that waiting deletions give to series that they do not spell out. It refuses one that is over the limit by itself,
and makes others wait for the purges. Equalities, lists, prefixes and `*` count nothing, so they remain the way out of a full disk. A scan charges each deletion its work. The three cases now give a gap of 0.9 s, no refused write, and 0.3 s.

The limit is on work for each byte of a label. It does not count thousands of patterns that all spell out the same part, which only the limits on the number and memory of waiting deletions bound.
A deletion that an earlier release took may be over the limit: it runs in linear time until it is purged.

**Test.** `TestADeletionIsRefusedOnlyIfItWouldSlowEveryWrite` and `TestDeletionsThatSlowWritesWaitForEarlierOnesAndOthersPass` in `internal/storage/store`, and `TestWhatUsersBringTakesOneStepForEachCharacter` in `internal/model/selector`.
