# `delete` removed more than it had counted, beside a retention cutoff

**Class:** loss. **State:** fixed.

**Found by** a model that tested the operator's tools independently, and one that followed up its lead.

**How it showed.** Retention is mistyped as 3 days, which hides 27 of 30 days and keeps them for 24 hours. `delete --all-time` asked about 3 samples, and removed 30. For ten hidden days it said 0, did nothing, and exited with 0.
When only one of two shards had the cutoff, it asked about 120 samples, and removed 380 from the other shard alone.

**Cause.** The count began at the latest cutoff of any shard, as a query does. The deletion covers its whole range on every shard.

**Fix.** The count asks each shard for all that it still stores, hidden or not, by a new field of the request. So both cover the same samples.
Cutting the deletion to the counted range was the other way, but samples that a user has deleted would then come back when the retention is corrected.
The field is sent only after a shard has refused the range. Nodes of an earlier release refuse it, which has [an entry of its own](delete-failed-in-a-rolling-upgrade.md).
Remote read and PromQL still begin at the latest cutoff of any shard: a sum over only some shards would be a wrong answer.

**Test.** `TestADeletionCountsWhatRetentionOnlyHides` in `internal/dev/e2e/retention`.
