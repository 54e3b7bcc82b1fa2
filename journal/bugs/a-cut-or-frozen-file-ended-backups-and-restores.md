# A cut, frozen or denied file ended a backup or a restore

**Class:** promise. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A file that was cut short ended a restore with "416 InvalidRange", unnamed, and kept every new day out of the backups. So did one that a lifecycle rule had frozen. A missing file ended an attaching restore if the storage nodes might not list, since Amazon then answers 403.

**Cause.** Only `NoSuchKey` counted as concerning one object, and each caller had its own test.

**Fix.** `s3.ClassOf` classes each error once. A 416, or a size in `Content-Range` that ends before the range, is a loss. A short body alone is still the network's fault. When an attachment fails, the client, which may list, looks for the files itself.

**Test.** `TestTheClassOfAFailedRead` in `internal/base/s3`. `TestACutOrFrozenFileStopsNoRestoreAndNoBackup` and `TestARestoreThatAttachesNamesMissingAndDamagedFiles` in `internal/dev/e2e/bucket`. Amazon's answers come from a proxy; nothing ran against its store.

**Cost.** A new reason on the wire, `object_unreadable`.
