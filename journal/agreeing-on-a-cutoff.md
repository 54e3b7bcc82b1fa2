# Two replicas agree on a retention cutoff

Retention is the one feature that deletes by itself, and each node applied it by its own clock and setting. A replica that caught up then took
over the latest cutoff of any peer, since it could not tell a deleted day from an empty one. So one node that started once with its clock a year
ahead erased its shard on all three replicas within 30 s, without a log line. Later writes got 204 and were stored nowhere: the query server
judged their age by its own clock, and the store dropped them by its cutoff, and counted that in a field that nobody read.

| Option | |
|---|---|
| Refuse to start if the clock has jumped | A clock can be wrong from the first start, and a setting has no such check. |
| The earliest cutoff of the three | One node that is down, or has retention off, would stop all deletion until the disks fill. |
| The furthest that two replicas find due | Chosen. It is the median, so whichever replica is wrong, it lies between the two that are right. |

The cutoff that the replicas report is now the only thing that refuses a write. Query servers no longer look at their clocks. Remote read used to
cut its range to the server's idea of the retention, and so was silently short on a server with a wrong clock. It now asks for the whole range, and
asks again from the cutoff that the refusal names. That costs a second query for a range that reaches into deleted time, and nothing otherwise.

Agreement does not help when all three share a mistake. `"retention":"6m"`, meant as months, deleted 91 days in 5 s. Less than a day is now refused.

## Giving one process a wrong clock

The old tests ran all replicas on one simulated clock, which is why none saw this.

| Option | |
|---|---|
| libfaketime, or a time namespace | Go does not read the clock through libc, and a namespace shifts only the monotonic clocks. |
| A variable that the product reads | It would shift only the uses that we know of, and could not be tried on the old release. |
| An overlay of Go's `time` package | Chosen. It adds one line to `time.Now`, reaches every use, and builds any commit. |

With it, all eight end-to-end tests of retention fail on commit dc8c9cd. Three of them first failed there for the wrong reason, in their setup,
because the old release refused part of the cutoff's own day. We moved their samples a day, and read each failure again.
