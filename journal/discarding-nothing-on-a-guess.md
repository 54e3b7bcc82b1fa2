Replaced by [Histories and reseeds](histories-and-reseeds.md) in what concerns overrides.

# Discarding nothing on a guess

Random faults had lost nothing. Faults that we aimed at the code's decisions found four ways in which a node destroyed good data by its own decision. In the worst, a replaced machine booted, a partition followed,
and the two right replicas set their disks aside: an export said `complete` with 3 of 102 writes.

## Two processes of one name

| Option | |
|---|---|
| Check the caller's source address | Wrong behind NAT, and on a machine with several addresses. |
| Put each node's own address in the handshake | The old machine may have the same name in DNS. The second release does not send it. |
| **Call each newly started process back, at its address in the topology** | One round trip for each start. It also works on a peer of the second release, where the call is an ordinary greeting. |

Two new replicas cannot use a greeting for that, since each would wait to recognise the other. They use a new call, which a replica answers whoever asks.
A link that works in one direction only now keeps a replica from joining, and its status says so.

One gap remains while the peers' topologies differ: each may reach another process. A process that any peer refuses therefore halts, and the manual changes the address before it starts the new machine.

## Which contradiction an override explains

Any contradiction used to mean "an override gave me up". Now each override begins a new *era*, which is a range of 2³² terms. That goes also for an override that gives up no replica. A disk is set aside only if what it has committed is from an earlier era than the
entries that contradict it. Otherwise the replica halts. Every entry's term shows its era, so this rule holds after any number of overrides and restarts.

A store has no terms, so it needs another check. The first rule was "it must not be ahead of the log when recovery ends". That misses a replica which returns after the log has grown past it, and which then skips 15 entries and files later samples under the wrong series.
So the check runs when the log first enters a new era. The simulation then found a third way, in 1 of 600 schedules: only the store comes from a backup, beside a current log. An empty file in the store's folder now names its era.
At first the check trusted only the era that the log's state names, which is written after the entries. A schedule with a slow disk crashed between the two and then put an old store back. That replica kept samples that the override had given up, and the comparison of replicas reported it.
It showed in one test run, and in none of 100,080 schedules before. Now the check also takes the era of the entry that the store claims to have applied, and the file is written before any such entry is applied.
That has a price. If the file cannot be written until a restart, while the store's flushes succeed, a good store is set aside and refilled. If that happens on all three replicas and their logs are trimmed, an operator would have to move a store back; that case is not tested.
Holding the applier back until the file exists would close this, but on a full disk it might also hold back the deletion that makes room. It has not been tried.

At first a store ahead of its log also halted the replica when no override explained it. One random walk in 200,000 showed that to be wrong: a fenced replica, refilled past its log,
may recover from a peer whose disk is old. That is within the promise, and does no harm.

A replica that has lost only its log, in a shard that has ever had an override, cannot prove its store's era, and sets it aside. That costs a refill.

## Read errors

| On an error at a start | |
|---|---|
| Refuse to start | Safe, but one bad sector then needs an operator. |
| **Read three times, then go on and keep the files** | The kept files are deleted only after the replica has recovered and a scrub has found it whole, and never after an override. |

One zeroed sector in each of two logs used to block a shard, though all three stores had those entries. Searching for the next sound header would have lost the fences in the gap.
Instead the log's state file records where the log could begin, given what the store holds. That costs one more sync of the state for each flush.

## The upgrade from format 1

If two replicas had empty disks, only those two took the override, and the third then deleted the only store. Keeping that store was not enough: the shard would still have started empty.
A node that is upgrading now answers its peers, so they do not give it up, and takes the override itself.
