# A clock change stopped all nights of --last

**Class:** promise. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** `--day 2026-10-30 --last 14 --if-changed --tz Europe/Oslo --step 2h --agg sum` exited 2, and made none of the 13 nights that have 24 hours.

**Cause.** The command checked every day while it read the flags, and took the first refusal for a mistake of usage.

**Fix.** With `--last`, a step that divides 24 hours passes that check. The server then refuses the one day of 25 hours, whose last sum would cover half a step, and the job exits 1 after it has made the others.

**Test.** `TestAClockChangeFailsOnlyItsOwnNight` in `internal/dev/e2e/nightly`, with the odd day first and last.
