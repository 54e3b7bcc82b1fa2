# Readers waited for a cut that was lost

**Class:** promise. **State:** fixed before any release.

**Found by** a model that had not written the code, on real processes.

**How it showed.** Beside a shard whose disks were from before its split, an export with `--shard-wait 1s` failed only after 33 s.

**Cause.** Each replica in turn held the scan for half a second, in case its cut was about to be applied. That looks like work, and work renews a reader's patience.

**Fix.** A replica that has applied its whole log, and lacks the cut, refuses at once.

**Test.** `TestCopiesFromBeforeASplitLoseNothingToNodesThatRememberIt` in `internal/storage/replica`.
