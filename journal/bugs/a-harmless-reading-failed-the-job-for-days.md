# A harmless late reading failed the nightly job for days

**Class:** outage. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A night of `max_over_time(kw[7d])` got a late reading below its maximum, and stayed fresh. Once retention reached its look-back, every run exited 1, and the advised `--overwrite` made all 240 values wrong.

**Cause.** Our [own fix](../keeping-nights-fresh.md) tells such nights apart by the input that the manifest records for each day. A night that was fresh by its result kept its old record, so the harmless change later looked like one that matters.

**Fix.** In a cluster with retention, such a night is published again, with its files as they are and its present input. If retention is turned on only later, the next run does that, provided that the look-back has not expired at once.

**Test.** `TestALateReadingThatChangedNothingStaysHarmlessAsTheLookBackExpires` in `internal/dev/e2e/retention`.
