# The test of rented links failed by chance

**Class:** flaky test. **State:** fixed.

**Found by** a model that repeated the transport's tests with the race detector on a busy machine.

**How it showed.** `TestLinksBeyondTheShareAreRentedAndThenClosed/accepted` failed with "0 links are beyond the share": once in 20 runs, and once in 200 on commit 3d8839f.

**Cause.** The test was wrong. It begins 300 calls at once, on a ledger of 4 MiB. If the handshakes come before the calls, their rent takes nearly all of it. Every call on a rented link is then refused, and that link is closed, as it should be.
So none was left for the test to find.

**Fix.** The calls begin one after another, and still overflow the ledger. The assertions are the same. It then passed 100 runs of 100.

**Test.** The same, in `internal/link/transport`.
