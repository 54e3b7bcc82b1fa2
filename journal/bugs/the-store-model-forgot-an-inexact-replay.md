# The store's model test forgot that a replay was inexact

**Class:** flaky test. **State:** fixed.

**Found by** a model that ran the store's tests on a busy machine.

**How it showed.** `TestModelOnFailingDisks/13` failed now and then, once in 30 runs at worst: a replayed entry had other refusals than the first time.

**Cause.** After a purge on a full disk, a replay may meet fewer conflicts, and the test allows that up to the log's end at the crash. It kept that index in the same field as the mark "the disk is failing now".
If the disk began to fail again before the replica had caught up, the mark took the index's place. A logged failure had the bound at 78 and the replica at 48 when that happened, and then compared entry 50 exactly.

**Fix.** The mark has a field of its own. Every entry that was compared exactly still is, but for those in such a replay. The store is unchanged.

**Test.** `TestModelOnFailingDisks` in `internal/storage/store`.
