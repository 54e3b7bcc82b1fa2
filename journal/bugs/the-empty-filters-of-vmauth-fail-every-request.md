# The empty filters of vmauth fail every request

**Class:** promise. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** The manual of vmauth advises a URL with empty `extra_filters[]` and `extra_filters`, so that a client's own are dropped. Behind that, a write, a query and a list each got 400.

**Cause.** `Form.Scope` counts empty filters and refuses an empty `extra_label`, which VictoriaMetrics ignores. A write refuses the filters by their names.

**Fix.** None yet.

**Test.** `TestEmptyFiltersOfAProxyAreNoCondition` in `internal/httpapi/ingest`, expected to fail. Reads have none yet.
