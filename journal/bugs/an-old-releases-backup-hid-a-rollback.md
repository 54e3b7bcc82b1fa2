# One backup by an earlier release hid a loss that the others showed

**Class:** loss. **State:** fixed.

**Found by** a model that tested the restore's fixes independently.

**How it showed.** A cluster's disks are copied, it is upgraded, takes 24 samples and is backed up. The operator goes back to the copy and the old release, which makes a backup, and then upgrades again and makes a third. A restore of the first and third asked about the 24 samples. With all three it left them out, with exit status 0.

**Cause.** Signs of a loss were only handed on to later backups. The second backup has no logs, so it counted as from before the loss, and decided for the first.

**Fix.** A backup without logs is in doubt on both sides of a fork that the next backup with logs shows. It also takes a later manifest's lineage, if that began before it finished. The cost: a deletion in that same span is asked about too. Without the third backup, [a small loss still passed](a-small-loss-between-old-backups.md).

**Test.** `TestALossIsNoDeletionBesideABackupThatCannotShowIt` in `internal/transfer/upload`.
