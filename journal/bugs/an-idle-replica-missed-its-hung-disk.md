# An idle replica did not notice that its syncs hung

**Class:** hang. **State:** fixed.

**Found by** a model that checked clients' histories under faults.

**How it showed.** In an idle shard, a follower's syncs were held up. After 45 s it still said `ready`, and was not fenced. The other follower then restarted, and writes got 503.

**Cause.** The probe of an idle disk wrote without a sync, so it reached only the page cache. The simulation's hung disk also holds up writes, and so hid that.

**Fix.** The probe syncs. That is one sync of 2 KiB for each replica every 10 s. It does not count towards the times by which the lead moves.

**Test.** `TestAnIdleReplicaNoticesThatItsSyncsHang` in `internal/storage/replica`.
