# Dangling stubs

`sluice backup --keep` asks every replica which files of the archive it reads, and removes the others. That cannot be complete. A copy of a disk on a shelf has stubs, and so has every attachment that is still in a log.
When either came back, the replica said ready, and its peers copied the dead pointers. The question was how a replica finds that out, and where it then gets the samples.

## Finding out

| Option | Outcome |
|---|---|
| Tell `--keep` of the logs' attachments | Not built. It misses old disks, and a cluster that has left its archive. Deleted samples would stay in the bucket for as long as a quiet log does. |
| Check the files while applying the entry | Not built. A dead bucket would stop the log, and so live writes. |
| Ready only once the bucket has confirmed every file | Not built. Restarts and healing are promised to go on without the bucket, and each start would read a thousand lists. |
| **An audit beside the replica, which readiness awaits** | Chosen. |

The audit runs whenever the replica has caught up or has got another store, and then about every 15 s. It has three answers for each list that a stub names.

- *There.* An old day's list is in the latest backup, which costs one read for all days. Any other list is read, with the last byte of each of its files.
- *Gone.* The catalog can be read, and the list or a file cannot. A denial counts, since Amazon gives that for a missing object to a reader who may not list. Without an archive every list is gone, unless a peer has an archive: one stale topology file must not copy three years to a disk.
- *Unknown.* The replica then becomes ready only if a peer reads the same list. So it is no worse than the disk that an operator may empty next.

A file that the latest backup itself has lost is no business of the audit. All replicas share that loss, and `sluice verify` finds it.

## Mending

A dangling stub is marked as damaged. That brought readiness, the release of a drained disk, the status and the alert for nothing.
The first design had avoided this, for fear that a wrong prefix would look like damage, and an override would give the stubs up. But a place without backups counts as unknown, and a peer that cannot read the archive does not answer "damaged", which is all that an override accepts.

The mend takes each row from the first of three sources that has it:

1. The latest backup. The row's count, times and sums prove that the samples are the same. Late samples, which the backup has and the row has not, are taken out by the store's other segments.
2. The row's own file, since a day's patches often outlive its other files or the reverse.
3. The peers, with a call for each row.

The backup comes first because it streams, and because it also mends a shard all of whose replicas dangle. The result is a local segment, which the archiver then treats as any other. Pointing the rows at the new files at once would have saved a download, but a stub has one source.

A series that was corrected or cut *before* the latest backup matches no sum. If no peer has it either, nothing proves what it was, and the operator must delete that series' day and restore it.

## Not getting there

Two small rules keep ordinary use away from the mend. The log is trimmed after an attachment, as after an edit, so an empty disk copies a store. And an heir that meets an attachment before it has copied its parent copies that instead: all three heirs would dangle, with no peer to ask.
All four of the tester's cases passed with the audit and the mend alone, before these were added.

The trimming made the first tests vacuous, since no log had the attachment any more. One test that expected a stub showed that. They now hold the trimming off, and each rule has a mutant.

## Cost

A replica with stubs becomes ready up to 0.1 s later, plus two reads of the bucket, or 7 s later if that hangs. Each node reads the catalog's head twice in 15 s, where it did once. A restore that attaches causes a seal every 10 s. These follow from the constants, and were not timed.
