# Full Btrfs disks stopped reads

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Another program kept three Btrfs disks full for 25 s. Reads and deletions stopped, and a node that restarted exited.

**Cause.** The log's state, the end of the log and the map are written in place, so that they need no room. Btrfs puts every write in new space. So the idle replica's probe of its disk failed, and then each new session.

**Fix.** `disk.OpenInPlace` exempts those files, and the store's reserve, from copy-on-write, with the flag that `chattr +C` sets. In a trial on a full disk, such files took 100 overwrites and 400 small appends into allocated space, each with a sync. Files without the flag failed at both.
Btrfs accepts the flag only for an empty file. So a start replaces each that lacks it by a copy that has it. That covers an upgrade, and a folder that was copied. If the disk has no room for the copy, the file serves as before until it is next opened.

Refusing Btrfs was the other choice. The manual of cbf88cf3 names it as suitable, so those clusters could not have upgraded.

**Test.** `TestFullDisksServeReadsAfterACrashAndADeletionFreesThem` and `TestALogThatOpensOnAFullDiskFindsTheRoomThatItHeldBack` in `internal/dev/e2e/replicas`. The first starts from copied folders, on a Btrfs that compresses.

**Cost.** Btrfs keeps no checksums of these files; they have their own. The first start copies about 16 MiB at most.

**Limits.** Btrfs copies a block once more after a snapshot, and needs room for its own metadata. No program can reserve either. Neither was tried.
