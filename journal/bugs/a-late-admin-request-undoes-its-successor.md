# A late admin request undoes its successor

**Class:** loss. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** An `override`, `--acknowledge`, `token revoke` or `token limit` that a proxy delivers late acts on what is there by then. A `drain` that still waits undoes `drain --undo`.

**Cause.** Commands repeat their requests and withdraw none. No request names the state that it means.

**Fix.** None has been tried for what is open.

**Test.** Expected to fail: `TestALateCopyOfARevocationSparesANewTokenOfThatName`, `TestAWaitingDrainDoesNotRepeatItsOrder`.
