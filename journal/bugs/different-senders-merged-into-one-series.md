# Different meters, hosts and retention policies merged into one series

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** Three meters that differed in `device.serial`, and three hosts that differed in `host.name`, each became one series over OTLP. An hour of 36 kWh gave millions. In the line protocol, hourly totals for `rp=hourly` were added to the readings of `rp=raw`. Every request succeeded.

**Cause.** An attribute counted as descriptive by the word before its first dot, also where no `job` and `instance` remained. `rp` was never read. The same mistake dropped scopes, a point's own `job`, `le` or `__name__`, a resource's attribute that a point has too, a namespace without a service's name, and the parameter `db` beside a tag of that name.

**Fix.** [All of those now give labels.](../labels-that-tell-senders-apart.md)

**Test.** `TestScript` in `internal/format/gateway/otlp` and `influx`, and `TestEachRetentionPolicyHasSeriesOfItsOwn` in `internal/httpapi/ingest`.
