# A second try silenced a loss

**Class:** promise. **State:** fixed.

**Found by** a model that ran the nightly job on real clusters, before its release.

**How it showed.** A night that was exported after an override exited with 3. systemd tried again, the night was fresh, and the job exited with 0 and no warning, though nobody had acknowledged the loss.

**Cause.** A fresh night is confirmed by a tally, and a tally named no overrides.

**Fix.** It names them, and a job heeds them for a night whose own manifest names a loss. A fresh night from before the loss still exits with 0.

**Test.** `TestTheNightlyJobAfterALoss` in `internal/dev/e2e/replicas`.
