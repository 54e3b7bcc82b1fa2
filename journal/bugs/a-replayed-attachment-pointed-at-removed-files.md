# A replayed attachment, or an old disk, pointed at removed files

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A new cluster attached a day, a later backup wrote it anew, and `--keep` removed the first files. After one `sluice grow`, or after three drains, the day could not be read, backed up or restored, and its late samples were in no backup. All nodes said ready.
The same followed if the cluster had left its archive as the manual says, and its disks were replaced. One old disk did it too, once its peers had copied it.

**Cause.** An empty store replayed its shard's log from the start, and an attachment has only pointers. `--keep` heard of the running stores' stubs alone. Nothing checked that a stub's files exist, and a missing file never counted as damage, so no peer was asked.

**Fix.** A replica audits its stubs before it is ready, and mends those that dangle from the latest backup or its peers. Attachments leave the log soon, and an heir replays no old one. A replica that has fallen behind no longer tells `--keep` what it reads. [The design](../dangling-stubs.md) has the alternatives and the cost.

**Test.** `archive_audit_test.go` and `TestTheArchiveCatchesMutants` in `internal/storage/replica`, and `mend_stub_test.go` in `internal/storage/store`.
