# Recording every write

**Problem.** A query server kept [only some floors on its disk](keeping-a-servers-floors.md): those that it knew a third replica to lack. After a restart it guessed whether all disks had gone back on purpose, and forgot the floor if so.
Four bugs came from those two rules, and each fix added a case:

- A third replica that [answered but fell behind](bugs/a-busy-root-recorded-nothing-beside-a-slow-replica.md) did not count as away.
- One that had [only just fallen silent](bugs/a-loss-that-nobody-remembers.md) did not either, for up to 3 s.
- A [stop under load](bugs/a-stop-under-load-spoiled-the-way-back-to-copies.md) left a file where the design expected none. The guess was the fix for that.
- [Two disks of an earlier pair](bugs/two-disks-of-an-earlier-pair-pass-for-all-three.md) looked to the guess like all three.

**Decision.** A server records the floor before every answer, and forgets none because disks went back. Each confirmed write is then known to three disks: two replicas have it, and the server knows of it.
Whether disks have gone back on purpose is a fact that only the operator has. The operator states it, by deleting the servers' files or by an override.

## Where the request waits

| Option | Outcome |
|---|---|
| Each call to a shard waits for the sync, as before | A request on 800 shards waits in 734 calls, and each call holds one of its shard's few workers meanwhile. |
| **Calls only raise the floor in memory, and the request waits once** | Chosen. A caller that arrives during a sync shares the next one. |

The price is that every path which confirms something must remember to wait: writes and replacements (with imports and restores), deletions, withdrawals and attachments. `TestEveryKindOfChangeIsRecordedBeforeItIsConfirmed` cuts the power after each, and each has a mutant.
A deletion waits even if it has failed, since its error confirms it on the shards that it does not list. The empty writes of `sluice status` do not wait, so a server that only reads has no file.

## The file

| Option | Outcome |
|---|---|
| Write a new file and rename it, as before | Two syncs with metadata for each save. |
| A log of changes | The smallest writes, but a page is written anyway, and it needs compaction and a rule for a torn tail. Not built. |
| Two slots in one file | A growth doubles the floors, so the second slot would have to move. Not built. |
| Two binary files, overwritten in turn | Built first, at about 12 bytes a floor. But the manual names `*.confirmed.json`, and a tester's script that copies a machine's state used that pattern. It would silently have missed the new files. |
| The old JSON, overwritten in place | About 40 bytes a floor without indentation. |
| **Two JSON files with arrays of numbers, overwritten in turn** | Chosen. 800 floors with terms of 13 digits take 20 kB, and 0.33 ms to encode on a busy machine. The first file keeps its old name, so there is no migration. |

The files have no sequence number, since floors only rise and a reader can take the higher of each. A sequence number would also have been wrong once: a file that is unreadable at one start would outrank all that is written after it. The price is that forgetting a floor takes two saves.
A start syncs the files that it reads. A killed process may have left the newer one only in the page cache, and the next save overwrites the other.

On a disk with very quick syncs, a root with 1,500 requests a second would write 30 MB a second for this. So saves rest for 0.5 µs a byte, which is about 10 ms at 800 shards and nothing at a few.

## A server whose disk fails

| Option | Outcome |
|---|---|
| Refuse to start | A server that cannot record can still answer queries. |
| Confirm, warn, count and alert | Chosen at first, so that one full disk would not stop senders to guard against two other faults. But the manual said that a 204 is recorded, and [a tester lost confirmed writes that way](bugs/a-server-confirmed-writes-that-it-could-not-record.md). |
| Answer writes and `/-/ready` with 503 | Chosen next. But [senders behind nginx stayed on that root, and HAProxy stopped its queries](bugs/a-read-only-state-folder-stopped-clients-behind-proxies.md). |
| Relay the requests to another root | Not built. Every route that changes data would need it, with its client's identity. |
| **Have another root record the floors, and answer 503 only if none can** | Chosen. The cluster knows as much as if the client had used that root. The server tries its disk each second, and so comes back by itself. |

We had feared that upgrades would fail, since the default folder is that of the topology, which is often read-only. The default now falls back to systemd's state folder, and then to the user's.

A disk counts as hung after 3 s. The limit was 1 s, and counted from the start of the save before the caller's own, so syncs of 0.6 s were enough to confirm a write without its record.

## Beside the last release

- Its replicas treat a floor that comes without "what all three had" as binding, so new servers need nothing from them.
- Its servers record at once only if the leader says that the third replica is away. New leaders always say so. Otherwise those servers would have recorded late during the rolling upgrade, just when a replica is away.
- Its servers may put "what all three had" into a query, and requests with unknown fields are refused. So the field stays, unread.

## Cost

`sluice-bench live` through one root, on an otherwise idle machine with 32 cores of an AMD EPYC, where all nodes share one disk. Commit 94bc2de8 and this change ran in turn, three times each. The table has the ranges.

| Shards, series, senders | | A lone write, ms | Million samples a second | Median wait, ms | Root's CPU, ns a sample |
|---|---|---|---|---|---|
| 1, 200,000, 400 | before | 3.64 to 3.73 | 3.25 to 3.45 | 50 to 55 | 759 to 787 |
| | after | 4.13 to 4.37 | 3.39 to 3.53 | 50 to 52 | 771 to 802 |
| 128, 200,000, 400 | before | 3.68 to 3.73 | 2.06 to 2.14 | 88 to 89 | 932 to 1,022 |
| | after | 4.05 to 4.15 | 2.09 to 2.11 | 89 | 949 to 1,008 |
| 800, 1,000,000, 800 | before | 3.69 to 3.82 | 1.79 to 1.82 | 532 to 534 | 1,200 to 1,364 |
| | after | 4.55 to 4.69 | 1.77 to 1.80 | 537 to 538 | 1,165 to 1,206 |

So a lone write takes 0.4 to 0.9 ms longer, and the rate and the CPU stay within the spread of the runs. The rates are set by the number of senders and their wait, and are not the server's limit.
At 800 shards the root makes fewer calls than before: it used to ask each busy shard once a second how far its third replica had come, and now shows each floor every 30 s.

A fleet at 25 million samples a second was not measured. Each of its eight roots would carry 3.1 million, and a root's saves depend on the number of shards, not on its rate.
On four cores that were shared with other work, a lone write to one shard took 7.2 to 10.2 ms against 4.7 to 7.6. A disk that is slow to sync costs its own sync time on each request.
