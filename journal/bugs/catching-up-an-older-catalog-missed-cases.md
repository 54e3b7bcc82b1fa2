# Catching up an older catalog took the wrong backup for the latest, and missed five cases

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model), who tried to break [the first fix](an-older-catalog-hid-later-backups.md).

**How it showed.** Each case begins with an older `catalog.json` that is put back.

1. After one backup by cbf88cf3, a restore gave an older, hidden backup, and exited with 0. The first fix had caused this.
2. A copy from the midst of a run still hid that run's backup, and `--keep` removed it.
3. A later backup with a damaged manifest was passed over in silence.
4. A new cluster could not take over, however often it was restored.
5. `--hold` covered only the backups that the copy listed.
6. `--keep` removed the last sound backup of a forgotten gap.

**Cause.** The first fix took a higher number for a later time, but cbf88cf3 goes on from the copy's number. It looked only above the head's own run, and took every unusable manifest for a removed draft. Holds and the record of a restore did not catch up at all. The holder `unknown` spared day files, but not the manifests that name them.

**Fix.** `Repository.Update` catches up before each change, so holds and restores get that without asking. `CatchUp` adds a backup only if it follows the latest by both number and time. It includes the head's own run. It returns unusable manifests, for which restores and `verify` fail. The holder `unknown` keeps every backup up to its run.

A run that is killed between its manifest and the head leaves the same state as case 2. Its backup is whole, so it is now listed. That needs no `--release`, unless the manifest records a take-over, whose gaps would be lost.

Sorting all backups by time was rejected. Holders, gaps and `--keep` rely on numbers that rise and come once.

**Test.** `oldercatalog_test.go` in `internal/transfer/backup`, and `TestANewClusterTakesOverFromAnOlderCatalog` in `internal/dev/e2e/backup`.

**Cost.** One more listing for each change of the head outside a backup. Manifests have the optional field `took_over`.
