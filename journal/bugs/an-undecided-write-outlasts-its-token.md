# A write that got no answer can be saved after its token is revoked

**Class:** security. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** Two followers of a shard are paused. A token writes, and gets 503, or hangs up. `revoke` exits with 0. The followers go on, and the samples, which only the leader's log had, are saved.

**Cause.** `revoke` waits for a token's running requests. A request can end while its write is undecided, and nothing awaits or withdraws that. The write had arrived whole before the revocation.

**Fix.** None yet. A server could withdraw a revoked token's unanswered calls, and `revoke` could name the shards where that has not been confirmed.

**Test.** `TestARevocationNamesAShardWithAnUndecidedWrite` in `internal/dev/e2e/teams` is expected to fail.
