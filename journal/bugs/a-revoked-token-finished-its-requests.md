# A revoked token still wrote, deleted, and added an admin token

**Class:** security. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A token sent the heads of three requests, and held their bodies back. `revoke` exited with 0. The bodies came up to 20 s later, and all took effect. Separately, a root that was cut off from the map streamed a revoked token's export long past its lease.

**Cause.** A right was checked once, when the head had come. Only reads ended with a revocation, and only if their server heard of it.

**Fix.** - A request is checked for as long as it runs: each second, and after each pause in its body. That covers the lease and the grants file too.
- A change that has arrived whole is not cancelled, which was our first plan. A cancelled write may still be on its way to a leader, and `revoke` could not know. So each server counts a token's running changes, and `revoke` asks for that count until it is 0. If it is not after 10 s, or a server cannot say, `revoke` names it and exits with 3.
- A change of tokens checks its sender in the map's own round, so no server that is behind can give a revoked token an heir.

**Cost.** Beside a server of the last release, `revoke` exits with 3. When the map is away for 30 s, running exports of named tokens end with an error, as new ones did already.

**Test.** `TestARequestThatWasBegunBeforeARevocationChangesNothing` in `internal/dev/e2e/teams`, `TestARevocationWaitsForTheChangesOfItsToken` in `internal/storage/placer`, and `TestARequestEndsOnceItsTokenCanNoLongerBeChecked` in `internal/link/auth`.
A first test of the wait, with a shard that had no quorum, passed without the fix too, and was dropped.
