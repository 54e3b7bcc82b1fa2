# A test of recorded jobs failed once they were twelve hours old

**Class:** flaky test. **State:** fixed.

**Found by** CI, and explained by a reviewer (a model).

**How it showed.** `TestUnfinishedExportsGoOnWhereTheyStopped` passed on the day on which its jobs were recorded, and failed on every run after that. We first blamed two chance failures of the same run.

**Cause.** `--resume` starts again if a job was last saved over twelve hours ago. For a folder that time is a file's, which unpacking renews. For a bucket it stands in `_job.json`, which the test replayed as recorded.

**Fix.** After the replay, the test dates that one field anew, and seals the file again.
Changing the time in each replayed request failed twice: the file has a checksum, and the recorded `If-Match` headers name the hashes of the unchanged files.

**Test.** The same one. It still forbids the finished lane to be read again.
