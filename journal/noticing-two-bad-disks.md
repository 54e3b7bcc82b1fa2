Replaced by [Histories and reseeds](histories-and-reseeds.md) in part: vouching, eras and adoption are gone.

# Noticing two bad disks

The promise covers one bad disk at a time. But operators restore two disks from copies, or forget to mount them, and the shard then answered `complete` without saved writes.
A right answer comes before availability, so a shard that cannot tell now waits.

## Two copies that hold a fence

| Option | Against | |
|---|---|---|
| Wait some seconds for the fenced replica, and then trust the fence | A clock would decide an answer. The third replica may be a minute late. | no |
| Go on, and halt when the third returns with a later lift | Until then exports are wrong, and rivals get 204. | no |
| Leave no fence at an orderly stop | Snapshots hold fences too. | no |
| **A replica that is recovering vouches for nothing** | If both others are down at once beside a dead replica, they wait for it. | chosen |

The simulation's move `endure` leaves one replica its faults, ends those of the other two, and asks for writes. In 600 schedules that make it often (`-often endure`, without the moves on two disks),
the shard waited for the sick replica in 497 of 2,284 such checks under the old rule, and in 538 of 2,229 under the new: 22% against 24%. Those schedules crash replicas far more often than life does.
In a fleet, the case is a power cut of two racks or of all, while a machine is dead. Its shards then wait until it runs again, on any disk, or for an override.

## A loss that no disk shows

| Option | Against | |
|---|---|---|
| Each scan carries the root's last confirmed index for its shard | 800 numbers in every request, through every tier. Writes would go on. | no |
| A file in `/run` with the log's end | It is gone after a reboot, which a restored snapshot implies. | no |
| `init` stamps an id | Each machine is formatted on its own. It would not show a snapshot. | no |
| **A replica asks the roots when it starts** | One call to each root for each start, and up to 2 s if a root is silent while two replicas start. Roots forget when they restart. | chosen |

## Telling two histories apart

| Option | Against | |
|---|---|---|
| A hash chained through the log | It can be compared only at an index that both logs still have. Old releases cannot read the records. | no |
| Compare the last fence or lift | It shows only forks that cross one. | no |
| A random step at every election | Comparing needs every term since the fork, without bound. | no |
| **A random leap when two replicas recover at once, and a list of four leaps** | The gauge of the term no longer counts elections across such a start. | chosen |

Leaps need no new kind of entry, and older releases simply follow the term. They stop halfway through an era, after some 10,000 starts of a whole shard, so that they never pass for an override.
Four fit the 1,024 bytes of the log's state beside the longest names and numbers.

Which side should halt? Each lacks writes that the other has confirmed, and the two are alike in all but wall time. So both do.

## Adopting a store

The term of a store's last entry is unknown, so the adopted log needs a made-up one.

| Its term | |
|---|---|
| The first of the new era | If an older release elects a leader meanwhile, the two contradict each other within one era, and the shard halts. The absent replica's fence would need a second path. |
| **The last of the era before** | It beats every real log, and the override then goes on as any other. In that race the store is only set aside. |

A replica adopts only while some replica is recovering by an operator's override. That the log lacks the new era is not enough: a blank disk that is being refilled in a shard with an old override looks the same.
