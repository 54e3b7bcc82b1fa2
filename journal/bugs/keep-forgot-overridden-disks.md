# `--keep` forgot the disks in `overridden`

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model), by reading.

**How it showed.** A disk that is set aside stays until an operator deletes it, but the files of its archived days did not.

**Cause.** Only the open stores were asked what they read.

**Fix.** Each storage node, spares too, reads the manifests in `overridden` and names their lists. It leaves out those that are gone already, which would fail every backup. Two gaps remain: a spare that is down is passed over, or each dead machine would stop all removals; and an attachment that only the disk's log has is not seen.

**Cost.** One more call to each storage node. Deleted samples stay in the bucket for as long as such a folder does.

**Test.** `TestAnOverriddenStoreHoldsTheFilesThatAreLeft` in `internal/storage/replica`.
