# A last backup without its manifest brought deleted samples back

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the restore's fixes independently, as a lead.

**How it showed.** A backup has two series. One is deleted, and the next backup is copied without its manifest. A restore of both brought the deleted series back, with exit status 0 and a note.

**Cause.** An export without a manifest was always taken for the earliest.

**Fix.** It is now also compared as the later one, if it has some of a backup's series and time, and the restore stops at samples that it lacks. `--lost restore` goes on. Exports of other series or other days need no flag, since nothing suggests that they belong together.

**Test.** `TestAnExportWithoutItsManifestIsComparedWithTheLastBackup` in `internal/transfer/upload`.
