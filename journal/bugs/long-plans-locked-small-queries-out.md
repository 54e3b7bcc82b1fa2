# Exports with long queries locked small queries out

**Class:** sound work refused. **State:** fixed for queries that run, and open for a crowd that waits.

**Found by** an independent tester (a model), in [the change that began to reserve plans](../memory-from-first-byte-to-last.md). It was never released.

**How it showed.** Beside 556 slow exports with 100 matchers each, a root of 2 GiB refused a panel of one series every time.

**Cause.** There were three. A matcher's tokens were charged as operators, so each plan reserved 430 KB where about 32 KB is enough. A plan that had found room only in the memory for small queries stayed there for the export's whole life. And long plans could fill their half of that memory to the last byte.

**Fix.** Tokens between braces are no longer charged as operators. A query adds the Small memory that its request holds to its floor, and gives it back once it is admitted. A long plan takes Small memory only if it leaves as much again, so one of half its size still fits.

**Still open.** Plans of up to 32 KiB may take all Small memory while their queries wait. At 2 GiB that takes about 1,400 waiters with plans of that size, while large queries hold all common memory. A lower limit for them would only refuse a panel's own plan sooner, since nobody knows which query is small before it has run.

**Test.** `TestMatchersAreNotChargedAsOperators` in `internal/httpapi/params`. `TestAnAdmittedRequestGivesSmallMemoryBack` and `TestACrowdWithLongQueriesLeavesRoomForOthers` in `internal/base/flow`, where `TestACrowdWithOrdinaryPlansLeavesRoomForSmallQueries` is expected to fail.
