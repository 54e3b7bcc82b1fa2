# The proxy that tests the checker hardly ever lied about PromQL

**Class:** flaky test. **State:** fixed.

**Found by** the test suite, once.

**How it showed.** A test runs the outside check through a proxy that changes the last digit of values in range queries. In one run the check did not report that.

**Cause.** Answers of more than a few KB come as gzip, in which the proxy found nothing to change. A print in the proxy showed one changed answer among eight, and that one was a random query that a slow run need not reach.
The guess from reading, that no value need end in 1, was wrong.

**Fix.** The proxy asks for plain text. The query that ends each round is then always changed. The lie and the demands are the same.

**Test.** `TestLyingServer` in `internal/dev/check`.
