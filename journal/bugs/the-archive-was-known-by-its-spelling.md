# The archive was known by its spelling

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** With `--archive s3://lake`, no day ever left. With such a mirror, `--keep` offered to release "another cluster", which was this one, and then removed the files that its replicas read.
A second store with the same bucket and prefix passed for the archive, so `--keep` failed there, and so did the restore of a lost day.

**Cause.** The client compared two texts. The server's had a final slash for a whole bucket, and neither said which store is meant.

**Fix.** The client compares parsed locations. It then has one shard's replicas read the catalog's head with their own settings, just after it has changed that head. If two read another one and none the same, the place is not the archive.
In doubt it is, which only makes `--keep` ask the replicas. `--release` of the cluster's own name at any other place needs the same proof. A fixed id in the catalog would not do, since mirrors copy it.

**Cost.** Five reads of the head for each backup to the archive, and ten for a restore.

**Test.** `TestAPlaceIsTheArchiveUnlessItsNameOrTheNodesSayOtherwise` in `internal/transfer/fetch`, and `TestAClusterIsReleasedOnlyFromAPlaceThatItsNodesDoNotRead` in `internal/dev/e2e/bucket`.
