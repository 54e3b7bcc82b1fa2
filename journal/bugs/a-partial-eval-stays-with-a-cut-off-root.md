# A partial eval stays with a cut-off root

**Class:** promise. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** One of three sites was cut off, and its root was named first. `sluice eval` turned to another, and counted 100 meters. With `--allow-partial` or `--allow-unconfirmed` it printed no row, and exited with 3.

**Cause.** `Client.Evaluate` never calls `turnFrom` for an answer that lacks shards, although the headers name them before any of it.

**Fix.** None yet.

**Test.** `TestAPartialEvaluationTurnsToARootThatReachesTheShards` in `internal/transfer/fetch`, expected to fail.
