# A write that got no answer can be saved after its token is revoked

**Class:** security. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Two followers of a shard are paused. A token writes, and gets 503, or hangs up. `revoke` exits with 0. The followers go on, and the samples, which only the leader's log had, are saved.

**Cause.** `revoke` waits for a token's running requests. A request can end while its write is undecided, and nothing awaits or withdraws that. The write had arrived whole before the revocation.

**Fix.** After that wait, `revoke` takes an empty write through every shard's log, if the token could write. An earlier entry is then saved, or gone for good. It names the shards that take none, and exits with 3.
Having each server remember the token's unanswered calls would spare that, but a server that restarts forgets them.

**Test.** `TestARevocationNamesAShardWithAnUndecidedWrite` in `internal/dev/e2e/teams`.

**Cost.** Beside a shard that is down or full, `revoke` exits with 3 even if the token has sent it nothing. The token is revoked all the same.
