# Full disks can stay full

**Class:** hang. **State:** open.

**Found by** an independent tester (a model).

**How it showed, and why.**

- Fill three XFS disks, cut the power, and start. There is no leader. A start finds the log's reserve by allocating it again (`wal/open.go`), which a full XFS refuses.
- Fill them, and delete whole days. Nothing is freed: XFS needs more than the reserve of 128 KiB to create `MANIFEST.new`.
- Keep three Btrfs disks full for 25 s. Reads stop, and a node that restarts exits. The log counts on writes in place needing no room, but Btrfs copies on write.
- Pause the backups of a cluster with an archive until its disks count as full, then make one. No day leaves. Every job fails at its first pause on a full disk (`store/throttle.go`), even one that writes a stub of 40 KB to free 5 MB.
- [The bound on what a log takes](disks-that-fill-far-ahead-of-their-stores.md) leaves out a replica that catches up, or whose seal has failed.

**Fix.** None was tried. More room ends each case.

**Test.** No test yet.
