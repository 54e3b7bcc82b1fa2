# A start read all the log that was kept for a dead peer

**Class:** hang. **State:** fixed.

**Found by** a model that ran a fleet's ordinary faults on real processes.

**How it showed.** Beside a dead peer, a shard stands while another of its replicas starts. That start read the whole log, which is kept for the dead one up to the size of the store: 740 MiB took 6.2 s on a disk of 125 MB/s, against 1.2 s without. At 7 bytes a live sample, a day's absence makes 19 GB, or 150 s by calculation. An export fails after 15 s.

**Cause.** Opening the log read every record, to learn where each entry lies, and its term. The log was also kept for a peer whose place in it had long been trimmed.

**Fix.** Each file that the store holds, and that stays for a peer, gets an index of its records' sizes, at up to 4 bytes each. A start reads that, and of the file only the first and last header, and the records that begin a term or are no commands. The index is not synced: one that is missing or does not fit those headers costs a read of its file.
With 377 MiB of log, a start on real processes read 370 MiB from the disk before, and 1 MiB after.

Three other ways were judged by reading:

- *Read only the headers.* Live rounds are a few kilobytes each, so that reads every page too.
- *Begin the log where the store is.* Then every restart beside an absent peer would cost that peer a refill.
- *Begin there, and add the older files later.* The Raft node's log would have to grow backwards, and a peer that returned meanwhile would be told to refill.

No log is kept any more for a peer that has been silent for ten minutes, if the log no longer joins on to its last entry. A replica that has started since does not know that entry, and keeps the log as before.

**Test.** `TestAStartReadsLittleOfWhatTheStoreHolds` in `internal/storage/replica/wal`, and `TestNoLogIsKeptForADeadPeerThatNeedsARefillAnyway` in `internal/storage/replica`.
