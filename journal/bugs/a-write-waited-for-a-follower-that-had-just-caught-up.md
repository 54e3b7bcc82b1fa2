# A write waited for a follower that had just caught up

**Class:** promise. **State:** fixed.

**Found by** a run of CI, in which `TestRestartsInGoodOrderFailNoWrite` failed by chance. It then failed in 10 of 200 runs, and in 4 of 100 on an older commit, so the day's changes were not the cause, as we first guessed.

**How it showed.** In a rolling restart, C had become ready, and A was stopped 10 ms later. One write took 293 ms, where the test allows 200. After a longer catching up it could have taken 2 s.

**Cause.** A trace of the calls showed it. C fetches its backlog by itself, and the leader's calls to it have no effect meanwhile, so their pause doubles each time. Nothing told the leader that C had finished, and it sat out that pause although only C could now save the write.

**Fix.** When a call to one peer first fails, the pause for the other ends. The test then passed 320 of 320 runs. If the first peer only falls silent, the write still waits out the pause, which is no longer than that call's timeout.

**Test.** `TestAFollowerThatHasJustCaughtUpIsCalledAtOnceWhenTheOtherStops` in `internal/storage/replica`.
