# Viewers got a root killed at its cap

**Class:** crash. **State:** fixed.

**Found by** two independent testers (models), each in one of its two forms.

**How it showed.** 1,200 dashboards each asked for 1 MB of JSON, and stopped reading. A root of 2 GiB then used 1.6 GB while its ledger showed under 0.1, and three exports got it killed. And 800 viewers of a panel with 200 selectors got a root of 256 MiB killed, as 8,000 did at 2 GiB. Neither took a fault.

**Cause.** A handler's memory was reserved with its query, and so only from admission until the query closed. But the plan exists while the query waits, and took 0.45 MB here. And an answer's first MiB is held back, so a short answer is sent wholly after the query has closed. The request's `timeout` did not cover that write either.

**Fix.** The route table gives every handler a `flow.Request`, which holds the parameters, the plans and the buffers until the handler has returned. A guard that goes by the runtime's count stands behind it. See [the design](../memory-from-first-byte-to-last.md).

Three relatives went with it. A crowd's connections could take all the memory that the query ahead of it needed. A batch could inherit a member's ban from that memory. And a pruning round's late calls outlived its reservation, so they now run on a loan.

**Test.** `TestAStalledCrowdHoldsOnlyWhatIsReserved` in `internal/dev/e2e/memory` stalls a crowd at four stages of every route. `TestARequestHoldsMemoryForItsPlan` in `internal/httpapi/params`, `TestTheTimeoutCoversTheLastWrite` in `internal/httpapi/prom`, `TestCallsThatOutliveTheirRoundAreOnTheLedger` in `internal/query/prune`, and the tests of `internal/base/shed`.

**Cost.** Fewer readers fit beyond a server's slots: about 2,400 at 2 GiB, and not 5,200. A slow reader of a short answer is now cut at the query's `timeout`.
