# A dead shard hid the cutoff of the next

**Class:** promise. **State:** fixed.

**Found by** the model that fixed [a partial export of expired time](a-partial-export-of-expired-time-said-complete.md).

**How it showed.** With shard 0 of two dead, and steps that looked into expired time, `--allow-partial` failed with "have expired during the export". With shard 1 dead it gave the partial result.

**Cause.** The first shard's gap comes before the second's refusal. The probe of the cutoff stopped at that first frame, and found none. A read took the gap for its beginning, after which its cutoff may not rise.

**Fix.** The probe reads to its end. A read that has only had gaps has not begun, and leaves those shards out when it is opened again.

**Test.** `TestAPartialExportThatLooksIntoExpiredTimeNamesTheDeadShard` in `internal/dev/e2e/retention`.
