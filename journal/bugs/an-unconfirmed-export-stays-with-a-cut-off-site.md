# An unconfirmed export stays with a cut-off site

**Class:** wrong answer. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** One of three sites was cut off, and the others saved readings and a deletion. Exports with `--allow-unconfirmed` named that site's root first. They exited with 3, with 100 samples from before the cut, where the other servers had 200. Without that flag they were complete.

**Cause.** The client, and the driver of an export in the cluster, ask the other servers only about gaps, and not about unconfirmed shards.

**Fix.** None yet.

**Test.** `TestAnUnconfirmedExportTurnsToARootThatHasAQuorum` in `internal/transfer/fetch`, expected to fail. The driver has none yet.
