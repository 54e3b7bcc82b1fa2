# A step of the cutoff that came a second time was final at once

**Class:** loss. **State:** fixed.

**Found by** a model that read the code for leads. The simulation then showed it.

**How it showed.** Retention was off. Two replicas got `3d` by mistake, and one of them was corrected, so the samples came back. 25 hours later it got `3d` again, and 16 days were deleted for good within the hour, where they should have been held for 24.

**Cause.** A replica skips counting while the cutoff is where it was final. That is also so right after a step is taken back, so a replica that did not restart kept the old hold, and later added all the time since to it.

**Fix.** It skips only if no hold is pending, so taking a step back ends its hold.

**Test.** `TestAStepThatWasTakenBackIsHeldAnewWhenItComesAgain` in `internal/storage/replica`.
