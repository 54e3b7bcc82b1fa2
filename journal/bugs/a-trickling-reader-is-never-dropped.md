# A reader far below the least rate was never dropped

**Class:** promise. **State:** fixed.

**Found by** a model that tested the query tree independently.

**How it showed.** A client read an export at 2 KiB/s, and still had its slot and its memory after 165 s. The manual drops a reader that takes over 2 minutes for 1 MiB.

**Cause.** Every write renewed the deadline, and a slow reader's writes have 64 KiB at most.

**Fix.** The writer adds up the time that it has been blocked, and begins anew with each MiB. Time between writes does not count, so a slow query never costs its client the connection.
All streamed responses use that writer. The same client is now dropped after 120 s. A reader below 9 KB/s, which got its result before, no longer does.

**Test.** `TestTheLeastRateHoldsAcrossSmallWrites` in `internal/httpapi/respond`.
