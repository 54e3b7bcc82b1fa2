# A restore that attached a damaged file exited with 0

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** One bit of a day file had flipped. A restore into a cluster with that archive counted the day as saved, and queries of it failed.

**Cause.** Attaching reads only a file's index.

**Fix.** Once all days answer, the query servers decode the attached files, and the restore names the damaged ones. I thought of checking only the days that return to the disks, but the others are just those of which the bucket has the only copy.

**Test.** `TestARestoreThatAttachesNamesMissingAndDamagedFiles` in `internal/dev/e2e/bucket`.

**Cost.** The command takes as long as a `verify` of that backup. Days answer as early as before, and the take-over need not wait for the check. This was not measured at scale.
