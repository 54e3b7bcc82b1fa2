# Behind a proxy, import compared other series than it wrote

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model), in release cb4f9845.

**How it showed.** Behind `extra_label=region=north`, a table without a region and with a wrong `--tz` was saved in part, and a true correction was refused.

**Cause.** The comparison looked the saved series up by the table's own labels. They came back with the proxy's label too, so none was ever found.

**Fix.** The server tells the client which labels a proxy sets, and the checks look for the series with those. A series that has another value for one stops the import.

**Test.** `TestBehindAProxyImportComparesTheSeriesThatItWrites` in `internal/dev/e2e/teams`.
