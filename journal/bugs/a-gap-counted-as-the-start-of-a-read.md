# A gap counted as the start of a read, so a partial result had expired samples

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the clients independently. The model that fixed [a partial export of expired time](a-partial-export-of-expired-time-said-complete.md) met it too.

**How it showed.** With one dead shard, a plain HTTP export of `kw offset 3h` with `allow_partial` had three expired hours. With `offset 3d` it got 400. Which shard was dead decided it.

**Cause.** A root lets the cutoff rise until a read has begun, and afterwards keeps to the earlier one. Any record but a sign of progress counted as that beginning, and so did the end of a read that had only gaps.

**Fix.** A gap is no beginning. Its shard is left out when the read is opened again, so it is named and waited for once.

**Test.** `TestAGapHidesNoCutoff` in `internal/dev/e2e/retention`.
