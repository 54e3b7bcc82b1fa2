# `--keep 6m` removed six months of backups

**Class:** loss. **State:** fixed. It was never released.

**Found by** a model that tested backups and the archive as an operator would.

**How it showed.** It kept six minutes.

**Cause.** Durations are Prometheus's, which has no months.

**Fix.** `--keep` refuses that unit.

**Test.** `TestKeepTakesNoMinutesForMonths` in `internal/dev/e2e/backup`.
