# A harmless late reading failed the nightly job for days

**Class:** outage. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A night of `max_over_time(kw[7d])` got a late reading below its maximum, and stayed fresh. Once retention reached its look-back, every run exited 1, and the advised `--overwrite` made all 240 values wrong.

**Cause.** Our [own fix](../keeping-nights-fresh.md) tells such nights apart by the input that the manifest records for each day. A night that was fresh by its result kept its old record, so the harmless change later looked like one that matters.

**Fix.** In a cluster with retention, such a night is published again, with its files as they are and its present input. If retention is turned on only later, the next run does that, provided that the look-back has not expired at once.

A tester broke my first version in three ways. The new manifest vouched for a history after a rollback, so the next correction published wrong values unasked; it now needs the proof of continuity. That run exited 0 in place of 3 after an override. And untouched nights of cbf88cf3, which have no daily input, never got one, and failed in the same way.

**Test.** `TestALateReadingThatChangedNothingStaysHarmlessAsTheLookBackExpires` and `TestANightOfTheFifthReleaseGetsItsDailyInputUnlessItsHistoryIsInDoubt` in `internal/dev/e2e/retention`.
