# The disabled key of one old file stopped all backups

**Class:** sound work refused. **State:** fixed.

**Found by** an independent tester (a model), with a proxy that gives Amazon's documented answer.

**How it showed.** After a change of KMS keys, the old one is disabled. One late reading for an old day then made every backup fail, so no new day was backed up either.

**Cause.** A patch reads the day's earlier files. Only `InvalidObjectState` counted as the fault of a single object, and `KMS.DisabledException` as an outage. But an object keeps the key that it was written with.

**Fix.** A refusal of the key makes its object unreadable, so the day is written whole, and a restore names the file and goes on. That covers Amazon's codes for a key that is disabled, to be deleted, missing or denied, its `AccessDenied` that names `kms:Decrypt`, and MinIO's three codes. All are from documents or source; no real key service was run.

The first draft treated such a file exactly as a frozen one. But `--keep` takes a frozen file for sound, and would then have removed the last readable copy of a day in favour of one whose key may be gone for good. So the two have different reasons, and that day is written anew.

**Test.** `TestTheClassOfAFailedRead` in `internal/base/s3`, and `TestADisabledKeyStopsNoBackup` and `TestKeepTakesNoFileUnderADisabledKeyForSound` in `internal/dev/e2e/bucket`.
