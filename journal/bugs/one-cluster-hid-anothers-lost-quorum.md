# In the alerts, one cluster hid another's lost quorum

**Class:** promise. **State:** fixed.

**Found by** a model that tested the operator's tools independently, from reading the rules.

**How it showed.** One Prometheus scrapes two clusters. Shard 0 has one ready replica in one, and two in the other. `SluiceShardWithoutQuorum` does not fire.

**Cause.** The rule summed by `shard` alone. `SluiceExportOverdue` took the latest success by `name` alone.

**Fix.** Both also group by `job` and `cluster`, and the file says to give each cluster's targets that label.
A label with the cluster's id on `sluice_ready` would need no setup. But the rule looks back a day for dead nodes, so every shard would page for a day after the upgrade.

**Test.** `deploy/alerts_test.yml`, which `TestAlertRules` in `internal/dev/e2e/operations` runs.
