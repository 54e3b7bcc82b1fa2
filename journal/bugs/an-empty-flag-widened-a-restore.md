# An unset variable widened a restore

**Class:** wrong answer. **State:** fixed.

**Found by** a model that followed the manual of backups as an operator, and had not written the code.

**How it showed.** `--day ""` restored all days, and so would revive every sample that was deleted since the backup. `--as-of ""` took the latest backup, which has the mistake that was to be undone.

**Cause.** An empty value counted as no flag, and a restore takes everything by default.

**Fix.** An empty time is refused.

**Test.** `TestASlipOfTheKeyboardRemovesAndRevivesNothing` in `internal/dev/e2e/backup`.
