# A time zone hid the rest of a title

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Files under `Time zone: UTC` and then `Meter: 4711` or `Meter: 4712` merged in one run. With `--replace`, one substation overwrote another.

**Cause.** The word after "Time zone" is left out, since it changes with summer time. The test for it looked at the last words that were kept, and those stayed "Time zone" for good.

**Fix.** One word is skipped, and only in the same line.

**Test.** `TestTitlesInOneRunMayDifferOnlyInTheirPeriods` in `internal/transfer/upload`.

**Cost.** Zones of several words that differ within a folder raise a question.
