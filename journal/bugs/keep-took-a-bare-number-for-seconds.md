# `--keep 35` removed every backup older than 35 seconds

**Class:** loss. **State:** fixed.

**Found by** a model that followed the manual of backups as an operator, and had not written the code.

**How it showed.** `sluice backup --keep 35`, meant as days, succeeded. In a nightly job it would have left only the backup that it had just made.

**Cause.** The flag used the HTTP API's parser, for which a bare number is seconds.

**Fix.** It needs a unit, like `--retention` and `--keep-local`. As everywhere, `m` means minutes.

**Test.** `TestASlipOfTheKeyboardRemovesAndRevivesNothing` in `internal/dev/e2e/backup`.
