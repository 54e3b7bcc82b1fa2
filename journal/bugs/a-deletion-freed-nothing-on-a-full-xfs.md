# A deletion freed nothing on a full XFS

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Another program filled three XFS disks. Deleting five of six days got 204, but their files stayed, and so writes got 503 for good.

**Cause.** Files leave with a new manifest, for which the store gives back a reserve of 128 KiB. XFS creates a file only if it can set aside the most that the inode and the name could take. On a disk of 320 MiB with default options it refused with 148 KiB free, and agreed with 276.

**Fix.** On XFS the store keeps four more files of 512 KiB. It gives them back one by one until the manifest is written, and then makes them again.
One larger file would be simpler. But what is lent counts as free, and a program that took it would leave no second try.
Writing the manifest into the reserve's own blocks would lend nothing. That needs a new format, since a manifest's size says where its second copy begins.

The reserve also has random bytes now. A file system that compresses keeps next to no room for zeros.

**Test.** `TestFullDisksServeReadsAfterACrashAndADeletionFreesThem` in `internal/dev/e2e/replicas`.

**Cost.** 2 MiB for each storage node on XFS.
