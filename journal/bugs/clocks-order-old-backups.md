# A client's clock orders the backups of earlier releases

**Class:** wrong answer. **State:** fixed.

**Found by** the model that wrote the lineage, which listed it as a limit.

**How it showed.** A series is deleted between two backups of an earlier release, and the second client's clock is behind by more than the time between them. A restore takes the first for the later one, and brings the series back.

**Cause.** Those manifests hold nothing but the client's clock.

**Why it stayed open for a release.** None exists that keeps ordinary restores working. The same files come from right clocks and samples that were written in between, so every pair of old backups would need a flag. A wrong order that [would leave samples out or change them](a-small-loss-between-old-backups.md) does stop the restore. The shards' logs order the backups of this release.

**Fix.** Backups without a `history` have no order. If they differ, a restore stops, and `--in-order` says that they are named from the oldest to the newest. That costs one flag for a set of old backups, and removed the rules that handed signs of a loss back to them. Taking the order of the arguments without a flag was rejected, since the manual promises that it does not count.

**Test.** `TestAWrongClockDoesNotOrderBackupsOfEarlierReleases` and `TestAStatedOrderMustFitTheLogs` in `internal/transfer/upload`.
