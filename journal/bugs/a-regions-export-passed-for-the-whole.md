# A region's export passed for the whole

**Class:** wrong answer. **State:** fixed before any release.

**Found by** an independent tester (a model), who ran one nightly command with two tokens.

**How it showed.** With a token limited to a region, the command replaced a night of 1,000 series and its table's partition by 500, without `--overwrite`. Parts of one plan, made with different tokens, passed `sluice verify` as complete.

**Cause.** The guards compare the queries in manifests. The server applies a token's selectors, so the client did not know that they were part of its query.

**Fix.** Before it writes anything, the client asks for its scope, and records that in the manifest, the plan and the table. A part, or a comparison with the cluster, needs the same scope.

**Test.** `TestARegionsExportNeverPassesForTheWhole`.
