# Telegraf saved zeros that nobody measured, with the manual's settings

**Class:** wrong answer. **State:** fixed.

**Found by** a model that retested [the manual's new settings](telegraf-lost-samples-with-the-manuals-settings.md), with Telegraf 1.37 and vmagent 1.79.

**How it showed.** Through vmagent, `volts="unavailable"` was saved as 0. Sent directly, with a buffer of 200 metrics that overflowed, one of 50 histograms got 0 for its sum, its count and `le="+Inf"`.

**Cause.** vmagent reads text in line protocol as 0. Telegraf's serializer adds those three zeros to each bucket, and a full buffer can drop the true values and keep the buckets. Sluice can't tell such zeros from readings.

**Fix.** The block for vmagent has a processor that drops text. The manual sends histograms only through vmagent, where the same overflow gave no zero, and says what the direct route does to them.
No setting stops the serializer's zeros. Leaving out `*_bucket` loses the buckets. `buffer_strategy = "disk"` avoided the overflow, but Telegraf calls it experimental.

**Test.** `TestSendersTelegrafThroughVmagentMakesNoZerosOfText` in `internal/dev/e2e/prometheus`, where Telegraf is installed. Elsewhere, `TestSendersTelegrafHasTheSettingsThatLoseNothing` keeps the processor in the manual.
