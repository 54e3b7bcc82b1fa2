# Waiting for a refill's source

Each replica lays out its files differently, so a partial copy is of use only with its source. When that fails, the replica must choose between waiting and beginning again with the other peer. Meanwhile the shard has one sound replica, and no quorum.

It waited a second for each 512 KiB that it had, which is the slowest link that Sluice allows for. So 91 MiB cost 188 s, where the other peer could have filled it in 5.

| Option | Verdict |
|---|---|
| Never wait | A restart of the source near the end of 660 GB costs hours. |
| Copy from the other peer meanwhile, and keep both copies | No wait at all, but it takes room for two stores, and loads the last sound replica for a copy that is mostly thrown away. |
| **Wait as long as copying the same again would take, at the measured rate** | Chosen. It costs at most twice the better choice. |

The wait is at least 6 s, so that a killed source can start again, and never longer than before. After its own restart a replica has measured nothing, and assumes 100 MiB a second.

With real processes on one machine and a store of 275 MiB, the source was killed after about 93 MiB. The shard saved a write again after 8.9 s, of which 6 were the wait. Before, it still had no quorum when the run ended, after 50 s. Each is one run.

## Reading the copy again

A resumed refill took a snapshot, and then read its unfinished file for the checksum. The source drops a snapshot that is unread for 30 s, and a full day takes 55 s at 100 MB a second. So every attempt failed, and the refill began again.

Keeping the snapshot alive with empty calls would have held the source's log for as long, and after a restart the whole copy must be read. Instead the copy remembers each file's checksum so far. After a restart it reads its files first, and only then asks for a snapshot.
On a simulated shard whose reads were slowed to match, the last quarter of a store of 8 MB took 8.1 MB before. The test now allows half of the store.
