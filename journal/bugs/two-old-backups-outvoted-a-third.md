# Two old backups that agreed brought back what a third showed as deleted

**Class:** wrong answer. **State:** fixed. No release had it.

**Found by** a model that restored real backups of 3d8839f and a9136c6: a full one, a day's, and that day's again after a deletion.

**How it showed.** The 60 deleted samples came back, with exit 0, also under `--lost skip`. With only two backups, the restore stopped and asked for `--in-order`, and all tests had two.

**Cause.** Backups without a history have no order, so each is compared with all the others. The comparison was the one for ordered backups, where the first that has a sample takes over the question. The two that had it passed it to each other.

**Fix.** A sample is compared with each unordered backup by itself.

**Test.** `TestTwoBackupsThatAgreeDoNotHideAThirdThatDiffers` in `internal/transfer/upload`.
