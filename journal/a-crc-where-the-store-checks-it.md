# A CRC where the store checks it

A sixth to a fifth of a worker's CPU went into the MD5 of each part, and the driver spent 15 CPU-seconds a night on a job in which it sees no sample. Both had one cause: a part was signed with its MD5, so each needed that sum, and a round trip to the driver.

Figures are from one crowded Zen 5 machine of 32 cores, on loopback, with the benchmark's sink as the store. Each is the median of five runs in turn, unless it says otherwise.

## Which check

| Option | ns a byte | SeaweedFS 4.18 | MinIO 2025-01 | |
|---|---|---|---|---|
| `Content-MD5` | 1.36 | Enforced | Enforced | Kept, for every store that fails the probe |
| SHA-256 as the payload's hash | 0.65 | Ignored | Enforced | Not built |
| CRC-32C in a header | 0.04 | Ignored | Enforced | Not built |
| **CRC-32C in a trailer,** after an `aws-chunked` body | 0.04 | Enforced | Enforced | Built |
| No check, since TLS has one | 0 | | | Not built: a gateway ends TLS, and may then damage a part |

A store that ignores a checksum answers just as one that checks it. So each job sends two parts of 64 KiB in an upload of their own, which it then aborts: [Ceph takes no upload with a spare part](bugs/ceph-refused-uploads-with-a-spare-part.md). The first must be taken, and the second, with a flipped bit, refused as damaged.
Any other answer, or two seconds without one, means MD5. A test flips the first, a middle and the last byte of parts of up to 8 MiB on both stores, to show that the small probe speaks for real parts.

Amazon S3 was not run. AWS's own libraries send parts with such a trailer by default. S3 then wants part numbers without a gap, which a resumed single file lacks, so only Parquet uses trailers. A worker of commit 3d8839f ignores the task's new field, and its MD5s are signed as before.

Two things follow from having no MD5:

- **A signature binds a part's length, and no longer its bytes.** Completing lists each part's ETag, so a part that somebody has replaced fails the export, and never reaches a reader.
- **The sender cannot check an ETag.** One that differs from the store's listing in only one half is taken for damaged on its way, and the listed one is used.

**The store pays for it,** since it still computes an MD5 for the ETag. In two sets of runs SeaweedFS took 9% and 4% more CPU, of about 10 ns a byte, and MinIO 6% and 11%, of about 5.6. The ranges overlap widely. That is 0.4 to 0.9 ns, for 1.3 that the worker saves.
So trailers do not shorten a night that the store's CPU limits. Chunks of 1 MiB or 64 KiB, in place of one for the part, made no difference that we could tell from the noise.

## From the encoder to the socket

CPU in ns a byte, for a program that only writes files of 160 MiB in blocks of 2 MiB, with the file's own CRC. The floor is one CRC and a plain send.

| | Without TLS | With TLS |
|---|---|---|
| Commit 3d8839f | 2.06 | 2.31 |
| Trailers, whose CRC also makes the file's | 0.58 | 0.84 |
| **And buffers that pass from part to part and task to task** | **0.47** | **0.73** |
| The same with MD5 | 1.81 | 2.11 |
| Floor | 0.26 | 0.49 |

Idle buffers are held weakly, as those of frames are. They are garbage that may be taken back, so they need no place on the ledger.

What is left above the floor is two copies from memory, of about 0.1 ns each: a block into its part, and the part into `net/http`. The first would go if parts were lists of the encoders' blocks. An encoder would then need a new block for each row group, and a task's memory would depend on their sizes, for 2% of a worker's time.

| What did not pay | Without TLS | With TLS |
|---|---|---|
| The CRC in steps of 16 KiB, just behind the copy | 0.52 | 0.79 |
| Writes of 128 KiB to the socket, in place of 32 | 0.52 | 0.74 |

A whole worker, with four tasks that write 650 MB of 288 million generated samples, in ns a byte. Runs differ by a tenth, so only the first step shows in the time.

| | Without TLS to the store | With | Page faults a MiB, without |
|---|---|---|---|
| Commit 3d8839f | 5.93 | 5.99 | 43 |
| Trailers | 4.55 | 4.61 | 56 |
| Buffers are passed on | 4.53 | 4.64 | 44 |
| A batch gets its room at once: growing was 3% of the profile | 4.44 | 4.78 | 34 |

## The driver

The model has the night's shape without its bytes: 32 tasks at once, 128 in all, and about 10,000 parts in 37 s, each of 16 KiB and sent after a pause. Each figure is one run. We had blamed the signatures, but they were an eighth of the profile.
Most went into waking up: for a poll for each part, and for 640 heartbeats a second.

| CPU-seconds | 32 cores | `GOMAXPROCS=4` |
|---|---|---|
| Commit 3d8839f | 11.6 | 10.9 |
| Parts with trailers are signed 16 ahead, in polls that were due anyway; the library builds one request for each upload, not each part; the record is saved at most once a second | 6.1 and 6.8 | |
| **And a task's heartbeats come every 300 ms, not 100** | **5.2** | **4.5** and 5.5 |

The aim was 3. What is left is flat: 128 polls a second take a quarter of the profile, of which the signatures are two fifths, at 35 µs each; the collector and the record take a twelfth each; and most of the rest is the kernel and the scheduler waking threads.
All but the signatures grows with the night's length, and not with its bytes. With `GOMAXPROCS=1 GOGC=400` the driver takes 3.1, but we did not want a command to reset its runtime for that. Rarer polls would delay finding a slow or lost worker.
