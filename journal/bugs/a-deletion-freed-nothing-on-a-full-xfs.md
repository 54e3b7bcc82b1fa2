# A deletion freed nothing on a full XFS

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Another program filled three XFS disks. Deleting five of six days got 204, but their files stayed, and so writes got 503 for good.

**Cause.** Files leave with a new manifest, for which the store gives back a reserve of 128 KiB. XFS creates a file only if it can set aside the most that the inode and the name could take. On a disk of 320 MiB with default options it refused with 148 KiB free, and agreed with 276.

**The first fix failed.** It kept four more files of 512 KiB on XFS, and lent them one by one. That ended the case above. But what is lent counts as free.
A program that kept filling the disks for 7 s took the whole reserve, and no later deletion freed anything: on two of three XFS disks, on all three of Btrfs, and on all three of ext4, which had seemed sound.

**Fix.** [The manifest is written into the reserve's own blocks](../a-manifest-on-a-full-disk.md). That creates no file, and frees no space.
The reserve also has random bytes now. A file system that compresses keeps next to no room for zeros.

**Test.** `TestFullDisksServeReadsAfterACrashAndADeletionFreesThem` in `internal/dev/e2e/replicas`, and `TestDeletionsFreeADiskWhoseFreeSpaceAnotherProgramKeepsTaking` in `internal/storage/store`.

**Cost.** A large manifest's reserve is about four times its size, and was twice. On a full disk, each change of the manifest writes at least 64 KiB.
