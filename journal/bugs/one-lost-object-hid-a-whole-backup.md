# One lost object kept the rest of a backup from being restored or verified

**Class:** promise. **State:** fixed.

**Found by** a model that followed the manual of backups as an operator, and had not written the code.

**How it showed.** With one flipped bit in yesterday's file, a restore ended there, with 1,248 of 5,136 samples. Without `catalog.json`, nothing could be restored at all.
`verify` named only the first damaged file. After the manual's `--rewrite` it named the same one, since earlier backups still needed it. So for as long as `--keep`, it could not show whether the latest backup was sound.

**Cause.** Each job ended at its first error, and only the head listed the backups.

**Fix.** A missing or damaged object is now a reason of its own, which ends only its task. `restore` and `verify` do all the rest, and then fail with the list. `verify` begins with the latest backup, and says which one is damaged. A patch whose base has lost its index is written whole.
Without the head, `restore` finds the backups by their manifests. It writes no new head: that would lack the holders, and `--keep` could then remove what another cluster reads.

**Test.** `TestALostFileHidesNoOtherDay` in `internal/dev/e2e/bucket`, and `TestBackupsAreRestoredWithoutTheirCatalog` in `internal/dev/e2e/backup`.
