# A failed restore permitted a take-over, and a lost file barred it for good

**Class:** loss. **State:** fixed.

**Found by** two independent testers (models).

**How it showed.** A restore of which a token's limit refused nearly all, or one of an older backup, let the poorer cluster take the backups over. One lost file kept a new site from ever backing up to its archive.

**Cause.** A restore was recorded unless it had met a lost file. Nothing looked at refusals, or at which backup it was.

**Fix.** It is recorded if all that can still be read of the latest backup is in the cluster, and each new backup drops the records. A file that is frozen, or that a disk fails to read, may be sound, so it bars the take-over.

Barring every refusal would have been wrong. A new site's own value may be a correction, and the only way on would have been `--replace`, which destroys it. So a write now counts its conflicts apart.

**Test.** `TestATakeOverNeedsAllThatIsLeftOfTheLatestBackup` in `internal/dev/e2e/backup`, with a mutant. `TestARestoreBeyondItsTokensLimitPermitsNoTakeOver` in `internal/dev/e2e/bucket`.

**Cost.** A header, `X-Sluice-Samples-Conflicting`. If the old cluster backs up once more, the restore must be repeated.
