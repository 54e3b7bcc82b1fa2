# An older `catalog.json` hid the later backups, and `--keep` removed them

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model), who saw that runs' numbers came twice. The rest was found by following that.

**How it showed.** A lost `catalog.json` was replaced by an older copy, as the error advises. A restore then gave that copy's last backup, and exited with 0. By the code, each further run with `--keep` would remove the objects of the hidden run with its number, however young. Nothing is overwritten, since names are random.

**Cause.** The head alone said which backups there are.

**Fix.** No run writes before the head has its number. So a finished manifest with a higher number proves that the head is old. Restores, `verify` and `--list` add such backups as they read, if they may list. A backup adds them for good, and takes a number after theirs. Holds and gaps cannot be found again, so all day files up to then stay until `--release unknown`. Refusing would leave no way on, since the newer head is gone.

This fix [had faults of its own](catching-up-an-older-catalog-missed-cases.md). Two neighbouring bugs are open: [lost holders](an-older-catalog-forgets-holders.md), and [backups that cbf88cf3 passes over](an-old-program-passes-over-hidden-backups.md).

**Test.** `TestAnOlderCatalogHidesAndRemovesNoLaterBackup` in `internal/dev/e2e/backup`.

**Cost.** One more listing for each command. A backup that was found so has no time of its start, and is written instead of attached.
