# A partial export of expired time said complete beside a dead shard

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested import and exports independently, as a lead.

**How it showed.** One shard had a retention of 10 days. The other kept 30, and was dead. `sluice export --query 'm offset 20d' --allow-partial` was empty and complete, with exit status 0. A plain HTTP export said partial.

**Cause.** The client's check of the cutoff passes over a dead shard, and leaves it to the export to name it. But a read that lies wholly before a given cutoff asked no shard.

**Fix.** With `allow_partial`, such a read checks the cutoff as a plain export does, and so meets the dead shard. That costs a listing of keys, and the wait for the shard.

**Test.** `TestAPartialExportThatLooksIntoExpiredTimeNamesTheDeadShard` in `internal/dev/e2e/retention`.
