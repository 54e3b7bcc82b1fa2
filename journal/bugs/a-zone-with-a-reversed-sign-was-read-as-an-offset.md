# A zone with a reversed sign was read as an offset

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model). 94bc2de8 has it too.

**How it showed.** Times under `Time (Etc/GMT-1)` were saved two hours late.

**Cause.** That zone is UTC+1, and import read its name as the offset `GMT-1`.

**Fix.** Such a header makes import ask for `--tz`.

**Test.** `TestAZoneWithAReversedSignIsNoOffset` in `internal/importer`.
