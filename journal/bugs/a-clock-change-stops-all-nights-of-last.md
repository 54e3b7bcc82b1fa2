# A clock change stops all nights of last

**Class:** promise. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** `--day 2026-10-30 --last 14 --if-changed --tz Europe/Oslo --step 2h --agg sum` exits 2, and makes none of the 13 nights that have 24 hours.

**Cause.** `readEarlierDays` in `internal/cli` resolves every day while it reads the flags, and returns the first refusal as a mistake of usage.

**Fix.** None was tried. Only that day should fail, with exit status 1.

**Test.** `TestAClockChangeFailsOnlyItsOwnNight`, expected to fail.
