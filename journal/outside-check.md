# Judging responses as they stream, through relays

**Problem.** The product's tests share its encoders, label order and checksum, so a mistake there would agree with itself. A check from outside
has to judge billions of samples in bounded memory, and cut links between processes on one machine.

## The record

| Option | |
|---|---|
| Log every sample, and judge afterwards | Thirteen runs read 2.8 billion samples; at 16 bytes each that is 45 GB. |
| Compare checksums only | Cannot allow for writes in doubt, and names no sample. |
| **Lay out all samples first, and judge while reading** | 32 bytes a sample that may be written. Requests are logged without their samples. |

A gap is named only in the trailer, so the audit keeps the first absent and the last shown time of each series until then.

## Partitions

Packet filters need root and Linux. Instead each node has a topology file of its own, in which its peers are relays in the checker. The
price is that a relay's kernel acknowledges what it holds back, so TCP's own timeouts are not tested.

## What it found

In 75 minutes with 5,671 faults, no sample was lost, doubled, changed or invented. Two faults were found and fixed:

- The error for a contested sample cut long labels short, so it could not be settled from the error.
- A draining root could end an ndjson export with half a line before the error.

Later, in 283 minutes with 29,852 faults on one machine, the same held. But the new probe of overload showed that a refused query lost its place in the queue, in 31 of 32 contests:
when it had a regular expression, and when it waited for the memory of a long ndjson line. After the fix it kept it in 12 of 12.

Refilling one long series is slow: a million samples 15 s apart took 1.7 s of the replica's CPU.

To see that real losses show, all three disks of a shard were rolled back by 3 s under the checker. It reported 4,907 series that lacked saved samples,
counted over all responses.

## Wrong guesses

- The overload probe first used only plain exports, and on most servers never saw a contest. Stalled readers use up the connections first, which leaves room for
  one waiter at most. Queries with a long regular expression fill a server with two to five, so the probe now uses both.
- Cancelling all clients at the end of a round would have hidden a request that hangs. They now must finish.
- Two storage nodes without streams once held memory a second after a cancellation. Repair shares that gauge, and was the likely cause,
  but the run had not recorded it. The probe now does, and is made again only if repair fetched data meanwhile and nothing else is busy.

## Edits and mended damage

A deletion breaks the record's rule that a sample, once saved, must appear in every later export. Teaching the audit of every export about edits in flight would have
loosened it for all samples. So edits have series of their own, each with one client that makes one request at a time and never repeats it. A request
without an answer may take effect at any later time, so it allows one more value for good, and after two of those the client starts a new series.
Their deletions go to every shard, so the other clients' exports cross edits all the time.

The checker used to replace a damaged disk, since damage that nobody had read was a second bad disk in waiting. It now waits for the scrub, and keeps
the disk. Its first run found a replica that never got ready: an entry could not be applied over a damaged file, and the peers would not mend that
file because they had applied later edits. Neither the store's tests nor the shard's simulation had shown it.
