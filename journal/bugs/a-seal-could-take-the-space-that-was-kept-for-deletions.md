# A seal could take the space that was kept for deletions

**Class:** hang, and a false refusal. **State:** fixed.

**Found by** CI: `TestAFullStoreAppliesWhatItTookAndFreesDays` failed in 18 of 4,563 runs on a busy machine.

**How it showed.** On a disk that another program had filled, a seal succeeded. Or a deletion was refused for want of room beside 88 to 183 others, where most runs took 300.

**Cause.** A full disk writes its manifest by deleting the file `RESERVE`, and makes that again afterwards. In between, its 128 KiB were anybody's.

- A seal or a purge that ran just then took them for good. With the reserve gone, no manifest could be written, so no deletion could free the disk.
- A deletion's check added the disk's free space and the reserve's size, in two steps. If the reserve went or came between those, both were about 0.

The reserve was also written in one call. A file system that fails such a write as a whole, as the test's does, left it empty once the manifest had grown.

**Fix.** While the reserve is lent to the manifest, the store's other writes and that check wait. It is filled a block at a time, and also after a manifest that has failed. Another program, or the replica's log, can still take the space in that moment.

**Test.** `TestTheReserveIsLentOnlyToTheManifest` in `internal/storage/store`. The first test, unchanged, passed 3,000 runs of 3,000 on a busy machine, where it had failed 11 of about 1,800.
