# A read error hides a damaged store from an override

**Class:** loss. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** A chunk was lost on all three replicas, and much more on two of them. The third had set its store aside in `damaged`, and copied a peer. Listing that folder gave EIO until 3 s after an override of damage. The override dropped 11,016 of 24,000 samples, where it drops 24 without the error. The folder stays on the disk, and is not used again. Release cb4f9845 never reads it at all.

**Cause,** from reading. `RenameDamagedStores` silently skips a store whose history it cannot read, and is not repeated, so that store belongs to another history for good. The mend's `Supply` also takes its first failed load as final.

**Fix.** None was tried, since it was found minutes before the release. Both steps must tell a failed read from an absent sample, and try again.

**Test.** `TestADamagedStoreThatCannotBeListedIsNotPassedOver` in `internal/storage/replica/datadir` is expected to fail. It shows the first cause only.
