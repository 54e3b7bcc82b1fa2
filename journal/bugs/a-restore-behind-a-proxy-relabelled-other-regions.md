# A restore behind a proxy relabelled other regions

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model), in release cb4f9845.

**How it showed.** Behind a proxy that adds `extra_label=region=north`, `sluice restore --replace` with a limited or write-only token saved the south's samples over the north's, and exited with 0.

**Cause.** Only the request for the cluster's shape refused the parameter. For those tokens it failed earlier, with 401, which the restore passed over. The samples then went as plain writes, on which the label is set. The same 401 skipped the reading back, and recorded the restore under a cluster without a name.

**Fix.** Each write of a restore says that its labels must not change, and each write of an import that a label may only be added. The server refuses the other series. That needs no right to read, and holds if only some servers are behind the proxy. A limited token now reads its days back, a token that cannot read gets a warning, and neither restore is recorded.

**Test.** `TestAProxyMovesNoRestoredSamplesIntoAnotherSeries` in `internal/dev/e2e/teams`.
