# A backup that was resumed across a rollback lost to the next one

**Class:** loss. **State:** fixed.

**Found by** a model that tested the restore's fixes independently.

**How it showed.** A full backup has read 720 recent samples when it is interrupted. The shard's disks go back to a copy without them, `--resume` finishes the backup, and another follows. A restore of both left out all 720, with exit status 0, though the first backup was their only copy.

**Cause.** A manifest has each log as it was at the export's end, so both backups showed one history. The export saw that the log had diverged since its start, but only left out `from`.

**Fix.** The manifest's `history` says `forked`, and a restore counts that as a possible loss before every later backup. An override was already noticed, by its time. An export that got no answer about the logs at its start cannot tell.

**Test.** `TestALossIsNoDeletionBesideABackupThatCannotShowIt` in `internal/transfer/upload`. `TestAManifestSaysThatItsShardWasRolledBackDuringTheExport` in `internal/transfer/export`.
