# A backup to another kind of URL stayed on the client's disk

**Class:** loss. **State:** fixed.

**Found by** a model that followed the manual of backups as an operator, and had not written the code.

**How it showed.** `--to gs://lake/x`, and the store's own `http://` address, each gave a complete backup in a local folder named `gs:` or `http:`. A lost site would have taken it along.

**Cause.** Anything without `s3:` counted as a folder. Exports had a check for that, which backups did not use.

**Fix.** They use it.

**Test.** `TestASlipOfTheKeyboardRemovesAndRevivesNothing` in `internal/dev/e2e/backup`.
