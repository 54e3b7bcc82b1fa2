# A cancelled list was asked for again

**Class:** promise. **State:** fixed.

**Found by** an independent tester (a model), by reading.

**How it showed.** Block the reader of `sluice series`, and run `sluice cancel`. When the reader went on, so did the list.

**Cause.** A blocked client finds only a cut connection, and lists had just [learned to go on](two-calls-of-the-client-wait-too-long.md) after one.

**Fix.** As an export does, a list names the query that it continues, and the server refuses one that was cancelled. The ids go in headers, which cbf88cf3 ignores, so its servers still answer again.

**Test.** `TestACancelledListIsNotAnsweredAgain` in `internal/httpapi/prom`.

**Cost.** One header.
