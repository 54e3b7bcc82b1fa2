# A restore undoes a correction that an override has lost, although a backup holds it

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the store independently.

**How it showed.** While one replica was down, a reading was corrected from 999 to 1, a series was deleted, and a backup was made. The other two disks were lost, and an override went on from the third.
After one more backup, `sluice import` of all three gave 999 and the deleted series, with exit 0 and no note, also with `--lost restore`.

**Cause.** Across a loss, a later backup wins wherever it has a sample at the same time. The values are not compared, so only a missing sample makes the restore stop.

**Fix.** A differing value may also be a correction from after the loss, so the restore stops and asks, and `--duplicates` chooses. It does not ask if the value has changed again since. It also stops at a sample that one backup shows as deleted and one from after a loss has again; that one it can only name, and the operator deletes it again.

**Test.** `TestARestoreAsksAboutACorrectionThatWasLost` in `internal/transfer/upload`.
