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

## PromQL, and the check after the log

**Problem.** `sluice reference` shares the engine, so it shows that the tree changes nothing, but not that a result is right. Prometheus's engine rounds sums differently, so comparing
with it needs a tolerance, which would hide one small series that is counted twice. The checker therefore has a small evaluator of its own, with exact sums. A point is
absent, present or unknown, and a write in doubt makes everything that depends on it unknown. A response is held until it ends, since only then is it known which writes could show in it.

| Found | How | Outcome |
|---|---|---|
| `label_replace` and `label_join` killed 64 MiB servers, and kept a root busy for 29 s after a hang-up. | About 50 costly queries by hand, from six clients each. A pattern of 3,000 groups gives each of its threads 6,000 positions, and a chain of steps kept a buffer for each. | They reserve their memory, and can be cancelled. |
| A storage node's stop in good order failed writes with 503, beside deletions: 4 in 71 stops. | The history, since the checker allows any 503. | A deposed leader now answers for its entries, but 5 writes in 19 stops still failed. A server that had been idle called the closing node, and took its refusal for an unknown outcome. With a code of its own for that, none failed in 59 stops. |
| `avg` was one bit off the exactly rounded mean. | The first run. | It divides the rounded sum, as Prometheus does. The manual was wrong, and the checker holds it to that rule. |

Three things that looked like findings or passes were not:

- A planted fault, which dropped the rest of a block after a cursor, survived the first version. A line of ndjson is a whole series, so a cut response always resumed between two series.
  With resumes from a random point inside one, it was caught 7 times in 90 s.
- One shard waited for good (seed 41). The checker had emptied two disks while one of them was still fenced, so both rightly refilled from the third. Giving them their own disks
  back then made two old disks, which the guarantees exclude. That fault now waits until the fence is lifted.
- A build with the race detector showed no race in 165 faults, but the overload probe took a root past its cap of 1 GiB. The detector's own memory is in no ledger.

| Commit | Seeds | Where | Minutes | Faults | Violations |
|---|---|---|---|---|---|
| 4bcb9b1 | 11, 12, 13 | One shared machine, with wrong clocks | 46 | 4,092 | 0 |
| From 679a4c6 to 32b9af8 | 21, 31, 41, 51, 52, 71, 72, 81, 82 | The same | 98 | 7,760 | 1, the checker's own |
| 924ccf4 | 1155, 1156, 1157 | One 8-core virtual machine each | 19 | 1,984 | 0 |
| 924ccf4 | 11, 12 | Two checkers at once, on one cluster of four machines | 6 | 41, of which 20 were power cuts | 0 |
| 1dbc6fa | 91, 92, 93 | One shared machine, with wrong clocks | 23 | 2,020 | 0 |
| 1dbc6fa | 2155, 2156, 2157 | One 8-core virtual machine each | 24 | 2,285 | 0 |
| 1dbc6fa | 21, 22 | Two checkers at once, on one cluster of four machines | 7 | 28, of which 20 were power cuts | 0 |
| 69fd32d | 3155, 3156, 3157 | One 8-core virtual machine each | 9 | 900 | 0 |
