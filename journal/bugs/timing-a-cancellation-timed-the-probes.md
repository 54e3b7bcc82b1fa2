# A test of cancellation mostly timed its own probes

**Class:** flaky test. **State:** fixed.

**Found by** the test suite, at a load of 100 to 250 on 32 cores.

**How it showed.** It allows the nodes one second to free a cancelled query, and failed once, with 1.005 s. A second test that failed so had [another cause](building-a-table-outlived-its-query.md).

**Cause.** It asked 19 nodes for their metrics one after the other. At a load of 170, a cancellation measured 80 to 253 ms, and asking the idle cluster again took 100 to 384 ms. So the probes were nearly all of the figure.

**Fix.** The nodes are asked at once, which gave 86 to 181 ms at a load of 155. The queries and the limit of one second are unchanged, and the time is still the clock's, so a machine that is busy enough can still fail it. Counting processor time would end that, but would no longer test the promise.

**Test.** `TestCancellingFreesEveryTierWithinASecond` in `internal/dev/e2e/queries`.
