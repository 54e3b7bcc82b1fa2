# Backups of earlier releases brought deleted samples back

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the operator's tools independently.

**How it showed.** A meter and the three oldest days were deleted between two backups. With two from the second release, 240 deleted samples came back. With the earlier one from the first release, all 384 did. Both restores exited with 0.

**Cause.** A manifest without a cutoff was taken to have lost to retention everything up to a day after its oldest sample. One without a cluster and a time was no backup, so nothing superseded it.

**Fix.** Both are doubts now: the backups are compared, and a sample that the later one lacks stops the restore. An export without any manifest is compared with the last backup that asked for its samples, and gets a note, since nothing says what it lacks. An archive of the second release's backups that reaches beyond retention now needs `--lost restore`.

**Test.** `TestAnExportWithoutItsManifestIsComparedWithTheLastBackup` and `TestARestoreNeverGuesses` in `internal/transfer/upload`.
