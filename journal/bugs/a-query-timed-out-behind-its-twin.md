# A query timed out behind its twin

**Class:** hang. **State:** fixed.

**Found by** a reviewer (a model), by reading. An independent tester (a model) then showed the first form on real processes.

**How it showed.** A query that took 3 s alone failed at its timeout of 5 s, if an identical one had begun 0.3 s before. And after a panic while a query was being opened, every identical query waited until its timeout, until the server was restarted.

**Cause.** A query never joins a computation that began before it, so it waits for that one's end. The wait had no limit of its own. The turn was passed on after an error or a close, but not after a panic.

**Fix.** A query waits for a tenth of its timeout, and for 10 s at most. Its batch then takes the turn, and is computed beside the late one. Passing a turn twice does nothing, and a panic becomes an error that passes it.

We did not take the wait out of the timeout, since a client that gives one expects its answer by then. So a query that needs over nine tenths of its timeout can still fail beside a twin.

**Test.** `TestAQueryThatWorksAloneDoesNotTimeOutBehindItsTwin` and `TestAPanicHoldsUpNoLaterQuery` in `internal/httpapi/results`.

**Cost.** A query that takes longer than that wait is computed several times at once, within the 40 that a server runs.
