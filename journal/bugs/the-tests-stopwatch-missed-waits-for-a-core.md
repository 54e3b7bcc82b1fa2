# The tests' stopwatch missed waits for a core

**Class:** flaky test. **State:** fixed.

**Found by** a model that ran the tests of cancellation on two cores beside 20 busy loops.

**How it showed.** `TestACostlyRegexpIsFreedWithinASecond` failed: "label values: a second after the client has left, storage-0-a has sluice_streams_open = 1".
Without that load, the same request is freed in about 10 ms.

**Cause.** The stopwatch excused the longest total wait of any one thread, but Go moves work from thread to thread. In a repeat that just passed, the storage nodes ran for 0.1 to 0.2 s each in the 8.4 s that the cancellation took.
On two of them no thread had waited for more than 7.5 s, while their threads' waits summed to over 30 s. Linux also counts a wait only once it ends.
And that test started the stopwatch before its own client had hung up.

**Fix.** `IdleWithin` reads the stopwatch every 50 ms, and each lap excuses the longest wait in it, or all of it if a thread has waited throughout. A lap counts for at least as long as any thread ran in it.
Our first version lacked that floor, and passed a busy loop of 2 s at a load of 150. The client now hangs up first.

Where some thread always waits, such a stopwatch hardly advances, so `IdleWithin` returns once all nodes are idle after a second by the clock.
The cost is that on such a machine a node's sleep is excused while another's thread waits. On a quiet one the stopwatch is the clock.

**Test.** On two cores beside 10 or 20 busy loops, `TestCancellingFreesEveryTierWithinASecond` passed 11 times of 11, and the costly regexps were freed in time in 33 cancellations of 33.
At a load of 130 to 150 on 32 cores, both tests still failed with builds that freed a stream's memory after a sleep or a busy loop of 2 s.
