# A refreshed night records no removal

**Class:** wrong answer. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** A reader of a table's changes counts a refreshed night twice. Whole scans are right.

**Cause.** The old manifest is only left out of the list; no entry is marked as deleted.

**Fix.** None has been tried for what is open.

**Test.** Expected to fail: `TestTheSnapshotOfARefreshedNightRecordsWhatItRemoves`.
