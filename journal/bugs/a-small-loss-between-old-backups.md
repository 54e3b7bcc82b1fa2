# A small loss between backups of earlier releases passes for a deletion

**Class:** loss. **State:** fixed.

**Found by** the model that wrote the lineage, which listed it as a limit.

**How it showed.** Of two backups without a lineage, the later lacks one sample of three. The restore leaves it out, whether it was deleted or lost in an override.

**Cause.** Those manifests hold no sign of a loss. A restore asks only if most samples are missing.

**Fix.** A deletion gives the very same files, so the restore no longer chooses. If either backup lacks the logs of the shards that it holds, the two are read side by side, and any difference stops the restore. The rule about most samples is gone. A backup without logs still decides for one with logs, if the next that has them shows no other history.

It was first left open, as the last release's manual promises that a deletion is restored with no flag. But a stop costs one flag, and the guess cost samples. `--lost skip` does what that release did. Backups that do not differ need no flag, and are read up to twice more.

[The clients' clocks still order them.](clocks-order-old-backups.md)

**Test.** `TestARestoreAsksAboutASmallLossBetweenBackupsOfEarlierReleases` in `internal/transfer/upload`.
