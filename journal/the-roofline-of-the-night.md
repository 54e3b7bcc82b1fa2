# The roofline of the night

*The reference night* is 30 million stored series of one day, 43.2 billion samples, on 800 shards with 400 leaves, 40 mids and 24 roots. They run with mutual TLS on 24 virtual machines of 8 cores, and `--in-cluster` writes
Parquet to a sink on each machine's loopback, so that no store is the limit. [`sluice-bench roofline`](../docs/benchmark.md#a-cluster-on-other-machines) measures it.

Every fleet of such machines is different. Plain TCP moved the night's 69 GB in 7.4 s on one, 11.0 on the next and 13.5 on a third, and commit 3d8839f took 25 and 38 s on the first two. So we compare only runs that stand side by side,
and measure the floor on the machines at hand. Their network is a tunnel that runs on their own cores.

## The floors

| Stage | Floor | How it is derived |
|---|---|---|
| Links | 1.6 bytes a sample | One replica's records, but for the 24th that lies on the reader's machine. [Local replicas and packed heads](a-bound-on-the-bytes-in-flight.md) now go below that, to 1.41, with the digests. |
| Storage, both replicas | 2.4 ns a sample | A program that only reads, checks, encrypts and sends as many bytes took 1.0 ms for a scan of 293 series. |
| A worker | 4 ns a sample | Receiving 0.8, wake-ups 0.1, one copy 0.2, decoding 0.5, encoding without any search 1.5, CRCs 0.15, and the upload 0.8. |
| The tunnel and the kernel's threads | 6 ns a sample | Plain TCP kept 1.5 cores of each machine busy for 7.4 s. |

## Each stage beside its floor

| | Commit 3d8839f | Now | Floor | Now, over the floor |
|---|---|---|---|---|
| Seconds, with links of 7.4 s | 25.2 | 10.7 to 12.2 | 6.6 for today's bytes | 1.6 to 1.8 |
| Seconds, with links of 11.0 s | 36.0 to 39.1 | 11.4 to 11.9 | 9.7 for today's bytes | 1.2 |
| Links, GB | 80 | 61 | 69 | 0.88 |
| Storage, ns, on the first of those fleets | 28.4 | 7.3 to 7.9; 8.5 to 9.5 with heads packed by S2 | 2.4 | 3 to 4 |
| Storage, ns, on the second, with today's packing | 54 to 61 | 8.9 to 11.1 | 2.4 | 4 |
| Workers, ns, on the first | 19.3 | 12.1 to 12.9 | 4 | 3 |
| The tunnel and the kernel, ns | 22.8 | 8.3 | 6 | 1.4 |
| The driver, CPU-s | 8 to 17 | 2.8 to 3.6 | | |

## Where the rest goes

**Time.** With fast links, a night of 10.7 s had 0.4 s before the first task, of which the survey now takes 0.23 less, and 0.3 s for the commit. The tasks ran for 9.4 s on average, so the uneven end cost 0.6. Timers in the merge's goroutine split those 9.4 s:

| The merge | Seconds | Meanwhile |
|---|---|---|
| waits for the first frame of all 1,600 inputs, four times | 1.9 | The link is full, and the encoders idle. |
| waits for later frames | 2.3 | Likewise. Two fifths of it are waits of over 30 ms for one input. |
| waits for the encoders | 1.2 | The link fills the windows, and then idles. |
| merges, or waits for a core | 4.0 | It takes 2.5 µs a series, mostly in cache misses: 800 frames on pages of 4 KiB. |

A second task on each machine should hide those phases, but [did not](a-bound-on-the-bytes-in-flight.md#wrong-guesses). Whatever we ran, the machines stayed at 5.7 busy cores of 8, and 16 tasks got only a sixth more each than 24.
So the limit seems to be shared, and is probably the tunnel, which is one thread, or the hosts under the machines. We could not see either from inside.

**Storage** is in [Short scans](short-scans.md#where-the-rest-goes): ciphers and sockets 1.45 ns, keys and records 1.65, wake-ups 1.3, reading 0.9, filling and packing frames 0.8, and no function above a tenth of a nanosecond beyond those.

**A worker,** by one machine's profile:

| Stage | ns a sample | Floor | What is above the floor |
|---|---|---|---|
| Receive and decrypt | 1.6 | 0.8 | Go's TLS reads a record of 16 KiB at a time, and copies it. |
| Confirm and merge | 1.7 | 0.1 | The cache misses above. Comparing keys in the merge's own memory took 0.35 off, and leaving the copies to other cores 0.5. |
| Copy into frames, and batch | 0.8 | 0.2 | Each chunk is copied twice. |
| Decode and encode | 5.8 | 2.0 | [Parquet near its entropy](parquet-near-its-entropy.md#each-stage-beside-its-floor) |
| CRC, upload, scheduling and the rest | 2.2 | 1.0 | [A CRC where the store checks it](a-crc-where-the-store-checks-it.md) |

Where a store checks no CRC, MD5 adds about 2.5 ns. On 8 shards, whose streams were never dear, such a worker took 14.8 to 15.7 ns against 17.0 to 17.9 before: 0.87, where the aim was 0.75.

**The first night after a restart** takes about 3 s longer: 38,000 TLS handshakes, and fresh heaps. The links then stay open.

## Kestrel's night

The reference night's nodes hold only the series that it exports. We also ran one on as many full shards as 24 machines held: 8 shards of 1.9 million series and two days, a replica to a machine, with `--colocate` and an empty page cache.
A day in Oslo of 2% of the series, in 128 ranges, took 1.3 to 1.6 s. Each shard spent 2.2 to 2.3 CPU-s, and read 0.35 GB, with its scrub.

By calculation, 800 such shards need 1,800 CPU-s and 280 GB of reads. With a machine for each of 2,400 nodes, that is under a second of one core, and hides behind the workers.
The night is then bound by the links of up to 64 workers, which take in 61 GB and send 82, and by the store. On the 192 cores of the reference fleet, storage would add 7 s.
