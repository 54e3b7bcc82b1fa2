# After a loss, `--overwrite` was needed again and again

**Class:** promise. **State:** fixed.

**Found by** a model that ran the nightly job on real clusters, before its release.

**How it showed.** The manual said to run the job once with `--overwrite` after an override. It then failed again at the first late reading in each night that had lost nothing, for as long as `--last` reached back before the loss. That invites leaving `--overwrite` in the job.

**Cause.** Those nights were fresh, so they kept their manifests, and with them the lineage from before the loss.

**Fix.** With `--overwrite`, such a night has its last range written again, which gives it a new manifest by the usual way. Writing only the manifest would need a second way to publish. Without `--overwrite`, a fresh night is still never written.

**Test.** `TestTheNightlyJobAfterALoss` in `internal/dev/e2e/replicas`.
