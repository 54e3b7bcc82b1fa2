# Importing chunks

## Problem

A restore turned each sample of 1.6 bytes into 18 of remote write, compressed those, and had the root undo it all. That was three quarters of its CPU.

## Design

`sluice import` sends each run of 16 or more samples as a chunk. The root decodes it, and treats its samples like any others, so every check stays in one place.

- **A field that is unknown gets skipped,** and an old server would answer 204. So chunks have their own Content-Type, which fd531f7c refuses with 415. They also lie in the field of 2.0's series,
  which it refuses in a 1.0 request, in case a proxy drops that header. And the client believes no answer that lacks a count of samples. After a 415 or such an answer, it sends the samples plainly.
- **Thirty bytes can hold 1,536 samples.** A request may have 4,096 chunks, which is about as many samples as the largest plain one. They are decoded one at a time.

## Result

CPU in ns a sample, for a whole day of new series in one shard, with TLS, on a virtual AMD EPYC. Medians of three turns; every restore gave the export's checksum. The new code also has the new memtable.

| | Client | Root | Three replicas | All |
|---|---|---|---|---|
| 100,000 series on 4 cores, in memory: fd531f7c | 78 | 93 | 63 | 233 (214 to 248) |
| with chunks | 15 | 16 | 53 | 83 (73 to 93) |
| 60,000 series on 16 cores, on a disk: fd531f7c | 106 | 120 | 78 | 306 (297 to 308) |
| with chunks | 26 | 25 | 60 | 111 (108 to 111) |

A new client before fd531f7c's servers took 245, and was right.

The aim was 60 against 210, so 0.29, and this is 0.36. Of the replicas' 47 ns in one profile, the log took 13, links 8, applying 8, sealing 8 and the leader's checks 5.
Passing the client's chunk on, without encoding it again, would save part of the root's share. I did not build it: stores would then hold chunks that no encoder of theirs had made.
