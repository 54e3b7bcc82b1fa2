# A copy of the disks took the original's backups

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A test fleet on copied disks backed up to the original's place. Its `--keep` removed the original's backup, and the original was refused.

**Cause.** Only `sluice up` marks a copy by itself. On several machines, the id and the logs are the same.

**Fix.** The catalog records each storage node's host. If some names remain and none has its host, a backup needs `--take-over`. Healing brings new names, and a repair moves only some nodes, so neither asks for that. Ports do not count, since `sluice up` may choose others.

**Test.** `TestTheSameDisksAtOtherAddressesNeedATakeOver` in `internal/dev/e2e/backup`, and `TestOnlyAMoveOfAllDisksLooksLikeACopy` in `internal/transfer/backup`.

**Cost.** Moving every storage node between two backups needs `--take-over` once. The guard begins with the first backup by this release. A copy with the same host names still needs `copy` in its topology.
