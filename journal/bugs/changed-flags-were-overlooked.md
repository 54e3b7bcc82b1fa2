# A refresh and a table overlooked three changed flags

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** `--if-changed --native-version 1` left a file in version 2. After `--tz` had changed to another name of the same zone, a job with a table failed for good, even with `--overwrite`. And a table took nights with different look-backs.

**Cause.** The manifest did not record the version, the refresh did not compare the zone's name, and a table's description of its job lacked the look-back.

**Fix.** All three are compared. The look-back is read from the table's last night: adding it to the description would have refused every existing table that has one.

**Test.** `TestANightWithOtherFlagsIsNotFresh` and `TestATableRefusesAnotherLookBack` in `internal/dev/e2e/nightly`.

We first read the night of the last commit. A second tester showed that this can be an old night which was just mended, so it is now the one with the newest date.
