# Telegraf lost samples with the manual's settings

**Class:** loss. **State:** fixed.

**Found by** a model that tested the senders independently.

**How it showed.** Telegraf 1.37 with the manual's block saved 3 of 24 readings that it had collected a second apart, and none of those that it had buffered during an outage. Every answer was 204.

**Cause.** Telegraf's serializer keeps only the newest sample of each series in a batch. The test hid that with `metric_batch_size = 1`, which the manual did not have.

**Fix.** The block has `use_batch_format = false`, which saved 24 of 24, and 29 of 29 across the outage. Each metric is then a request: 100 to 170 a second on a busy machine. Line protocol through vmagent saved 10,000 of 10,000 in batches, so the manual gives that for more.
Each bucket of a Prometheus histogram now causes a 400, since Telegraf adds zeros for the sum and the count. The true values come first: 400 histograms gave 3,200 right series, and 2,400 refused writes.

**Test.** `TestSendersTelegrafSendsEverySampleAndGoesOnAfterARefusal` in `internal/dev/e2e/prometheus`, where Telegraf is installed. Elsewhere, `TestSendersTelegrafHasTheSettingsThatLoseNothing` keeps the setting in the manual.
