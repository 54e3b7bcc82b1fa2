# The manual's Telegraf processor could drop text before it became a number

**Class:** loss. **State:** fixed.

**Found by** a model that reviewed the manual. No release had it.

**How it showed.** In Telegraf 1.37's source; it was not run. The processor that drops fields of text would run before a user's converter that has an `order`, or comes later in the configuration. Readings that arrive as text would never be sent.

**Cause.** Telegraf sorts processors by `order`, which is 0 if it is not given, and then by their place in the files.

**Fix.** The manual's processor has a high `order`.

**Test.** `TestSendersTelegrafHasTheSettingsThatLoseNothing` in `internal/dev/e2e/prometheus` requires the setting.
