# Notaries that were dismissed in their absence vouched for an old disk

**Class:** loss. **State:** fixed if one of them returns while the replica's process runs. Commit cb4f9845 has it.

**Found by** a model that read the code, and shown by an independent tester (a model) on real processes.

**How it showed.** A replica's two notaries were killed, it got others, and the two returned. After a blackout that left a site dead, the replica's disk and every copy of the map went back to before that. Exports were complete without 100 confirmed writes.

**Cause.** A replica seals the records of notaries that it dismisses, in case the map goes back to their appointment. It tried that once, and they are usually dismissed because they are down.

**Fix.** It tries every 5 s, until one of them has sealed its record or has none.

**What is left.** If the replica restarts before either notary returns, their records stay unsealed. The loss then still takes the replica's old disk, a quorum of old maps and a dead site together, which is beyond one bad disk at a time.

**Test.** `TestNotariesThatWereDismissedInTheirAbsenceProveNothing` in `internal/storage/replica`.
