# A root of the last release cuts PromQL to one shard's cutoff

**Class:** wrong answer, in mixed releases. **State:** fixed.

**Found by** the model that fixed [the same for raw samples](an-old-root-let-one-cutoff-cut-a-backup.md), from its own reasoning.

**How it showed.** A retention of 3 days had reached one of two shards of 3d8839f. An export of sums over 30 days left out the older samples of both shards, though the second still kept its own.

**Cause.** That root moves the start of a look-back to the cutoff that a shard names, and does not tell the client.

**Fix.** None was tried, since the fault is in the released root. The manual said to change retention before or after the upgrade.

**The rest.** [No such release runs beside this one any more](../only-the-last-release-runs-beside-us.md).

**Test.** `TestAnOlderReleaseIsRefusedUntilEveryNodeIsUpgraded` in `internal/dev/e2e/upgrade`. `TestOneShardsCutoffCutsNoExportBehindARootOfTheLastRelease` has the same query behind a root of fd531f7c.
