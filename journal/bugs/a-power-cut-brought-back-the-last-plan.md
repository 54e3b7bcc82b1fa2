# A power cut brought back the last plan

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** After `export --plan` exited with 0, a power cut left the plan before it.

**Cause.** Its folder was not synced.

**Fix.** It is now.

**Test.** No Go test yet; it takes a real power cut on a loop device.
