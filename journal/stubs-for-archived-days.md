# Stubs for archived days

Three years of Kestrel's readings take 13.5 PB on three replicas' disks. Once backups hold each day as files in a bucket, the disks need not hold the old ones too.
The question was what stays local, and how three replicas let go of a day without losing a write.

## What stays local

| Option | Outcome |
|---|---|
| Nothing: query the bucket's indexes, as Thanos does | Not built. Selectors, lists, tallies and the witness would all need the bucket, and edits a second mechanism. |
| **The pages: a segment whose rows point into the day files** | Chosen. A full shard's day of 1,875,000 series leaves 60.6 MB, or 32 bytes a row, of 4.2 GB. Tombstones, replacements, scrubs and refills apply unchanged. |

Each page lists the names of its own files. A list in the manifest would be written again at every commit, and one list for each stub would be a block whose loss costs the whole day.
The manifest has one name for a stub: the backup's list of that day. That is all that `--keep` must hear.

## How a day leaves

The first design had three entries in the log: close the day, publish it, drop it. On a prototype, a late write or a replacement between the first and the last vanished, and a deletion was undone.

So archiving is a merge, which each replica does when it likes. It was planned to compare one hash of the whole day. But some sample is always late, so a day would seldom agree.
The merge compares each series instead, and keeps the chunks of those that differ. That makes any backup of any age safe to archive from, which is how the model test and the simulation use it.
It also gave two features for nothing: a merge with an empty index fetches a day back, and a purge that cuts a chunk keeps the rest of it locally.

Summaries add up. So when the next backup has a late sample, the stub moves to the new file without fetching the old chunk.

A node counts a list as held, then reads the catalog's head again, and only then writes a stub. A backup publishes first, and then asks every replica. One of the two must see the other.
A missing file is never treated as damage: a wrong prefix would then look like loss on all three replicas, and an override would give the stubs up.

## Reading

The figures are for 1,000 generated series over 365 days, 351 of them archived, on four shards. A proxy adds 30 to 100 ms to each request to MinIO. The floor for any read is one slow request, 0.1 s.

| Attempt | Result |
|---|---|
| The disk's prefetching, on the prototype | 25 s for one series' year. With a cache of 64 MiB, a substation fetched 37 times its bytes. |
| **A scout:** the same scan runs ahead, and notes each chunk that it misses | 0.12 to 0.24 s for one series. No second piece of code has to know which chunks a digest, a cut or a late sample needs. |
| The batch belongs to the stream, not the scan | A scan that is parked after every record fetches nothing twice. One that waits can give its 2 MiB back, so thirty hung scans delay no local one. |
| Only reporting the waits as work | Not enough. Most waits end before a probe, and the rate falls with each batch: 12 to 14 spares in one scan on nodes of 64 MiB. Each frame now says that it is from the archive, and there were none. |
| On 64 MiB, a third of 30% of the ledger and 64 requests | A substation's year took 54 s, on a busy machine. With two thirds of 40%, 128 requests and no spares it took 15 s, and the peak rose from 38 to 44 MiB. Those three were not timed apart. |
| On 64 MiB, three quarters of 50%, and 178 requests | Each batch asks for every day once, so the time falls with the product of the two. On a busy machine a substation went from 15.6 to 9.7 s, and a meter from 1.76 to 1.39 s (medians of 5 and 3 runs, with 176 requests; not timed apart). The peak stayed at 43 MiB, without TLS. A meter's fullest shard needs about 2,300 requests, or 0.9 s. More connections than that do not fit. |
| Signing ranged reads without the rest of AWS's library | The nodes' CPU for a meter's year fell from 3.9 to 2.4 s, and its time from 0.75 to 0.66 s, on a quiet machine. The store and the proxy take most of the remaining CPU. |

That mark was lost in packed frames, and so between machines. Such frames are now not packed.
No spare started in 18 reads of a meter. With the cluster on eight overloaded cores one did in 6 of 12, each time because a node had answered no probe for 120 ms. That rule is not the archive's, and stays.

Gaps are read over, the smallest first, but never for more bytes than are wanted. A scattered 2% of a day therefore costs a request for each series.

In the end, on 32 cores, a year's 14 local days and 351 stubs took 5.7% of the disk that all days would, and a read took:

| A year of | MinIO, seconds | SeaweedFS |
|---|---|---|
| One series | 0.12 to 0.24 | 0.13 to 0.22 |
| A meter, 20 series | 0.53 to 0.77 | 0.68 to 1.08 |
| A substation, 640 series | 1.2 to 1.7 | 1.5 to 1.8 |

```sh
sluice-bench archive --archive s3://lake/bench --shards 4 --leaves 0 --mids 0 --stored-series 1000 --stored-days 365 --day "$(date -ud yesterday +%F)"
```

## A dead bucket

At first a query took 25 s to fail, and 75 s in a crowd: each replica waited for its timeout, and the leaf asked again until `shard_wait` was over.
A node now remembers an outage and gives a request 0.4 s meanwhile, and the leaf asks each replica once.

A leader whose store is silent for two seconds hands over, which would not help here. So a comparison only lists the chunks that it needs, and the leader fetches them outside that watch, and compares again.

| What still reached local days | Chosen | Not chosen |
|---|---|---|
| A slow bucket's queries held the root's 40 places. | A waiting scan answers probes with `archive`, which reaches the root as any node's name does. The query then leaves its place. Beyond 40 such, they are refused once half of the root's memory for queries is gone. | Deciding by the query's range: old days may be local, and tallies need no bucket. A second set of 40 places: a query cannot queue once it runs, and refusing the 41st would fail one large dashboard. |
| Late writes shared a call with one that waited for a chunk. | The leader marks such items, and the server moves them to a third queue. That costs them one more round trip. | A shorter wait: a bucket that takes 2 s never counts as down. Refusing the item: one for each call. |
| A leader that alone could not read it kept leading. | Each node reads the catalog every 15 s anyway, and tells its peers if that fails. A leader hands over once a follower has done better for 25 s. | At once: at the start and the end of each outage, most shards would change their leaders. |

## Attaching

A new cluster's stubs add samples, so they must go through the log, and applying must not read the bucket.

| Option | Outcome |
|---|---|
| A kind of write item that points into a file | Not built. Verdicts recheck values, and such an item has none. |
| Each entry commits a file of its own | Not built. Live writes would wait for three syncs, and the files would be ahead of the durable index. |
| **The entry has the rows, and becomes a stub in memory until the next seal** | Chosen. Readers see one more segment. The leader takes only series that have nothing in that day, and any write to the day makes its verdict stale. |

Eight full days came as about 190 files, since each seal cuts every day under way. They are now joined page by page while the attach goes on, which left about 20.
Either way eight days of 1,875,000 series took 48 s on an overloaded machine, with one sample for each series and day, since only the index is read. A follower spent 2.4 µs on each row, and the leader 4.4, new keys included.
Archiving the same days cost each replica 2.9 µs a row. A store with 3,650 stubs opens in 0.23 s.

Shards attach side by side, so by calculation three years take 1.8 hours. For 800 shards that is 41 TB of indexes, so the store must deliver 6 GB/s, or else sets the time.
