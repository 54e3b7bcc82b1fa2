# An id for each founding

**Problem.** Retired nodes that are formatted again, and start alone, found their shard a second time. Every founding had the history 0, so [an override could give the shard to the wrong one](bugs/formatted-founders-with-a-longer-log-take-their-shard-back.md), and the real replicas then erased their disks.
Two patches inferred a second founding: from a later term at an earlier index, and from voters that a disk knew as retired. The first missed a longer log. The second missed a lost log and a false shard that had moved on, and kept needless copies after a quick drain.

| Option | Outcome |
|---|---|
| `init` stamps an id | Each machine is formatted by itself, and an upgraded cluster never is. |
| The map hands the id out | A rebuilt map would hand the true id to formatted founders. The id must come from the event itself. |
| Begin with a reseed, so that the first history is random | Every check of histories would apply unchanged. But each new shard would freeze and restart before its first write, and a rebuilt map still could not tell another founding from a reseed that it has forgotten. |
| **The first roster that names nodes draws the id** | Chosen. The log already agrees on that entry, new and upgraded shards both write it, and the map hears of rosters. |

A disk takes its founding when it commits a roster, joins a reseed or is about to be filled by a copy, and never from a greeting in history 0. The store names it too, since a log can be lost alone. The layout keeps it for each shard that has moved, and so gives it to a rebuilt map.

| Who meets another founding | What happens |
|---|---|
| A replica, in the map | It stops, and keeps its disk. |
| A replica, in a peer of the same history | All three halt, as for any fork. |
| The map, in a report or a stand-in | It is ignored. |
| A voter, in a node that asks to leave | It refuses. A disk that names no founding is set aside. |
| An override | It refuses, also to rebuild the map, and lists both. |

**Why an operator chooses.** Preferring the first founding looks safe. But a cluster may be formatted on purpose, and an old machine return months later with the old layout. The two cases are mirror images.
Stopping the wrong nodes cannot be the way to choose either, since the right ones may just be restarting, which is how the bug was found.
An id begins with its time, so the choice is `first` or `last`: nobody can judge random numbers, and one flag serves every shard. The clock only labels the choices.

**What the walks found.** In one of 28,000, a blank log beside an empty store took that store's founding, and halted beside an older disk. An empty store's name now counts for nothing.

**What remains.** A disk from before version 5 names no founding, and is judged by its history alone. Until the two foundings meet they are two clusters, and each answers for itself. From then until the choice, query servers follow the one whose replicas have moved.
