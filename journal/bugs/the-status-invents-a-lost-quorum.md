# While a leaf was added, the status invented shards without a quorum

**Class:** promise. **State:** fixed.

**Found by** a model that tested the operator's tools independently.

**How it showed.** A third leaf is added to two, and the query servers are restarted in turn. Until the last one, `status --check` exited with 1 and called three serving replicas unreachable.

**Cause.** Each server asks its children by its own topology. While the files differ, some nodes are nobody's children, and a missing report counted as no answer.

**Fix.** The server that gathers asks directly whatever node of its topology nobody has reported on. `sluice cancel` takes the same path.

**Test.** `TestNodesThatNoServerTakesForItsChildrenAreAskedDirectly` in `internal/httpapi/status`.
