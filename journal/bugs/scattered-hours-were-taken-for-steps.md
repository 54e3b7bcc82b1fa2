# Scattered hours were taken for steps

**Class:** sound work refused. **State:** fixed. It was in no release.

**Found by** an independent tester (a model), in the fix for [sums without a manifest](sums-without-a-manifest-pass-for-raw-samples.md).

**How it showed.** A table with `labels` that added or corrected hours 3, 12 and 20 of an hourly meter was refused as evenly spaced.

**Cause.** The allowance for months, and for days of 23 hours, applied to gaps of any length. Gaps of 9 and 8 hours counted as alike, and the saved hours near them as lying between steps.

**Fix.** Only steps of whole days follow a calendar. So gaps must now be equal, or both be whole days, give or take a change of the clocks. One gap of another length shows that the times follow no calendar. Corrections at about the same hour on evenly spaced days still need `--as-raw`, since daily sums look the same.

**Test.** `TestScatteredHoursNeedNoFlag` in `internal/dev/e2e/planners`. `TestCalendarStepsAndSecondsStayOut` guards the other side.
