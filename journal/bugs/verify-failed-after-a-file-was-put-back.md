# Verify failed a whole backup after a file was put back

**Class:** outage. **State:** fixed before any release.

**Found by** an independent tester (a model).

**How it showed.** An archived day's file was missing during one backup, and was then put back. `verify` said that this backup lacked the changes to the day, for as long as it was kept.

**Cause.** The run tried to write the missing file anew, could not read the day, and recorded it as behind, though its tally was that of the last backup.

**Fix.** A day is behind only if its tally differs, or is unknown. The run still exits with 1 and removes nothing, and `verify` finds the missing file by itself while it is missing.

**Test.** `TestABackupOfAnUnchangedDayIsWholeOnceItsFileIsBack` in `internal/dev/e2e/bucket`.

**Cost.** None.
