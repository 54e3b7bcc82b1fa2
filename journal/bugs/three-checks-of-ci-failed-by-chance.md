# Three of CI's own checks failed by chance

**Class:** flaky test. **State:** fixed.

**Found by** the test suite, on a busy machine.

**How it showed.** The race detector failed 21 tests of the store at once. A mutant of the store and one of Raft each ran into the limit of ten minutes.

**Cause.** The race was between a test's wait for the store's jobs and a tick that started one an hour later, on the simulated clock. The detector cannot see that order.
The store's mutant read a disk that its test holds, and so hung instead of failing. Raft's mutant is found by the same walk each time, but that takes 108 s on 32 idle cores.

**Fix.** The test's wait now takes the lock that the tick takes. The held disk is released after a simulated hour, with an error. Mutants get 40 minutes, and are never taken from Go's cache of results, which had hidden one.

**Test.** `TestAWholeDayCanBeDeletedWhileDeletionsWaitForRoom` under the race detector, `TestDeletionsCatchMutants` and `TestWalksCatchMutants`.
