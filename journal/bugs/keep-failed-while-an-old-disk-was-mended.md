# `--keep` failed while an old disk was mended

**Class:** outage. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A replica returned on an old disk. A backup with `--keep` during its mend exited with 1, and said that a list did not exist.

**Cause.** The replica named a list that `--keep` had removed long before, and the sweep failed when it could not read that.

**Fix.** All files of that day stay for this run, with a warning, as for a kept backup's unreadable list. Passing over the list would be wrong: it may be lost and not removed, and name files that the replica still reads.

**Test.** `TestKeepSparesADayOfWhichAReplicaNamesAListThatIsGone` in `internal/transfer/backup`.

**Cost.** That day's unneeded files go with the first run after the mend.
