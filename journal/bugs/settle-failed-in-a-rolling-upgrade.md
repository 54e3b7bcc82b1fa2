# `settle` failed in a rolling upgrade if the shard had ever had an edit

**Class:** promise. **State:** fixed.

**Found by** a model that tested [the conditional replacement](settle-overwrites-a-saved-value.md) independently. No release had it.

**How it showed.** A new root stands above replicas of commit 3d8839f, which hold a contested sample and have saved one replacement. `settle` said "a deletion or replacement has come since; run this again" for 30 s, and exited with 1.

**Cause.** Those replicas do not say which edit their answer shows. That was taken for "none", which the leader always refused.

**Fix.** If no replica names an edit, the condition is the last one that the root had heard of before it looked. A refusal brings that up to date, and the command's next try succeeds.
A plain replacement would have been simpler, but could again overwrite a value that is saved during the look.
One gap is left until a replica is upgraded: an edit that is not confirmed yet, that the root has heard of from the leader, and that neither follower shows, while the leader does not answer the look. That is by the code, and was not tried.

**Test.** `TestEditsGoOnAboveReplicasOfTheLastRelease` in `internal/dev/e2e/upgrade`.
