# Replaced disks lost an override's time

**Class:** promise. **State:** fixed.

**Found by** a model that retested the fixes independently.

**How it showed.** After an override, the three disks were replaced in turn as the manual says, and no query came meanwhile. From then on every query warned, also of next month.
Likewise, a disk that had been away at a second override passed on only the time of the first. Exports of the time between the two then gave no warning.

**Cause.** A disk asked its peers for the time only when a scan needed it.

**Fix.** A replica asks when its log opens or reaches a new era. `/-/ready` waits up to 250 ms for the answers, and asks again every 10 s while one is missing.

**Test.** `TestTheTimeOfAnOverrideOutlivesAllDisks` and `TestADiskThatMissedASecondOverridePassesOnItsTime` in `internal/dev/e2e/replicas`.
