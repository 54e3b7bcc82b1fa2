# A small loss between backups of earlier releases passes for a deletion

**Class:** loss. **State:** open.

**Found by** the model that wrote the lineage, which listed it as a limit.

**How it showed.** Of two backups without a lineage, the later lacks one sample of three. The restore leaves it out, whether it was deleted or lost in an override.

**Cause.** Those manifests hold no sign of a loss. A restore asks only if most samples are missing.

**Fix.** None exists that keeps ordinary restores working: a deletion gives the very same files, and the last release's manual promises that it is restored with no flag. Their order also rests on the clients' clocks. Backups of this release have neither gap.

**Test.** `TestARestoreAsksAboutASmallLossBetweenBackupsOfEarlierReleases` in `internal/transfer/upload`.

It is enough that one of the two is of an earlier release, as after going back to disks from before an upgrade, unless [a later backup shows the loss](an-old-releases-backup-hid-a-rollback.md).
