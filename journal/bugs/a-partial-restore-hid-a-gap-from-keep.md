# A partial restore hid a gap from --keep

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** At a new site, the manual's restore of the last two days met a patch that a mirror did not have yet, and saved the outdated values. The patch arrived. The whole restore met 480 conflicts, which bar no take-over, and `--keep` then removed every backup with the corrections.

**Cause.** Only a whole restore that ended recorded its lost files. A partial or interrupted one forgot them, and the next took the outdated values for the cluster's own corrections. This came with our fix that lets a restore go on past a lost patch.

**Fix.** Nothing can tell an outdated value from a correction, so a day in which the whole restore meets any other value becomes a gap too. Its earlier files stay until the day agrees, expires or is released. Having each restore record its losses was the tester's proposal, but a killed one, or one that may only read the bucket, cannot.

**Test.** `TestKeepSparesACorrectionThatAPartialRestoreHasPassedOver` in `internal/dev/e2e/backup`.
