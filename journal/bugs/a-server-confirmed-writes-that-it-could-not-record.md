# A server confirmed writes that it could not record

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model), from the project's own records.

**How it showed.** A root's `--state-dir` was full or read-only, and it confirmed 100 writes while one replica was down. The other two then went back to older disks, and the root restarted. Every export was complete, with 10 of 110 samples.

**Cause.** [By design](../recording-every-write.md#a-server-whose-disk-fails), a failed save of the record only counted and warned. The guarantees said that a 204 means recorded.

**Fix.** `Keeper.Record` fails, and with it every write, edit, withdrawal and attachment, with 503. While the failure lasts, writes and edits are refused before they reach a shard. Queries go on. That now holds only if [no other root can record them](a-read-only-state-folder-stopped-clients-behind-proxies.md).
Without `--state-dir`, a server whose topology is in a read-only folder uses `$STATE_DIRECTORY`, or else `~/.local/state/sluice`. It never leaves a folder that has its record.

**Cost.** A cluster with one root takes no writes while that root's folder is full, or a sync there takes over 3 s.

**Test.** `TestAServerConfirmsNothingBesideAFailedDiskAndCatchesUp`, `TestAServerThatCannotWriteItsRecordConfirmsNothingUntilItCan` and `TestTheDefaultFolderCanBeWrittenAndKeepsItsRecord`. The first two replace tests that required the 204.
