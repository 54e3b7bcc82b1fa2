# Admin commands side by side starved

**Class:** outage. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Of 200 `sluice machine add` at once, each for another host, 127 to 159 gave up with "may be a late copy". The cluster was idle.

**Cause.** Every order voided the tickets of all others, and the client counted those refusals as failures.

**Fix.** An order voids only tickets for the same machine or token, and a client that is overtaken waits its turn. [The decision](../tickets-for-late-requests.md#commands-side-by-side) has the options.

**Test.** `TestOnlyAnOrderAboutTheSameMachineVoidsATicket` in `internal/dev/e2e/healing`, `TestAnOrderOutwaitsThoseThatOvertakeIt` in `internal/transfer/fetch`, and `internal/storage/clustermap/orders_test.go`.
