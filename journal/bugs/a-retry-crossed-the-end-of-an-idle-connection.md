# A test's retry crossed the end of an idle connection

**Class:** flaky test. **State:** fixed.

**Found by** a model that ran each test many times.

**How it showed.** In 3 of 130 runs, a sender at an overloaded root lost its connection, where the test allows only 204 and 503.

**Cause.** A write queues for 5 s before it is refused, and a crowded root closes a connection after 5 idle seconds. So a retry often took a connection of another sender just as its time ran out. In the failure that was traced, it had been idle for 4,998 ms. HTTP has no way around that, and Prometheus sends again.

**Fix.** The test's senders give up a connection after one idle second, and any error still fails the test. Its stalled senders now name the host `localhost`: under another name they got 401, and never reached the handler of writes. 63 runs then passed.

**Test.** `TestTheSmallestServerSurvivesOverload` in `internal/dev/e2e/prometheus`.
