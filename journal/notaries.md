# Notaries

## The problem

A replica cannot tell its disk from an old copy, so after a restart it must hear both peers. A blackout that left one of three sites dead therefore stopped every shard until an operator overrode it, although nothing had been lost.
No rule over the two surviving disks can be safe. A write may have been on the dead site and on one survivor only, and that survivor's disk may have gone back. Something else must remember.

## The options

| Option | Verdict |
|---|---|
| Trust disks, by a setting | An old disk would lose writes in silence. |
| Ask the query servers, which record what they confirm | Those of the lead site die with it. |
| Wait for all three replicas | Every write waits for the farthest site, and a lost site pauses writes until it is fenced. |
| A notary counts a disk's versions, and a proved replica reseeds its shard | Counters fork when a disk goes back, and an empty disk does not know its notaries. |
| **A notary saves the replica's term and the end of its log** | Chosen. These two numbers only rise, whatever happens to the disk, so no lineage is needed. They simply take the absent peer's place in recovery: the replica moves beyond that term, and fetches until its log is that up to date. So it needs no reseed, and even an empty disk recovers if the peer that answers has enough. |

Package `internal/storage/notary` has the invariants, and `raft/notary.go` the argument. Three things were not obvious:

- **The map must name the notaries, and every start must ask it.** Otherwise an old disk would name former notaries, whose records fit it. A replica with notaries therefore does not recover while the map has no quorum.
- **The leader must wait for its notary before it sends.** A follower commits what it receives. If the leader could forget an entry that the dead site had committed, that site's return would halt the shard.
- **The commit may be saved only after the promise.** A replica that crashed between its own sync and the notary's would otherwise tell its leader of that commit while it recovers.

## What the checks found

`TestRandomWalksWithNotaries` has old and empty disks on replicas and notaries, changes of notaries, late and lost requests, and crashes between the two syncs. In 3,000 walks, about 4,000 good disks and 2,000 bad ones recover by their notaries, and 3,300 bad ones are kept waiting.

| Found by | What | Change |
|---|---|---|
| Walk 48,713 | I had held back only the commit's position. The state also has the founding and the leaps, which follow from the commit. | The first sync now has only the entries. |
| Walk 345,319 | [An older bug](bugs/a-crash-could-make-a-log-forget-a-leap.md), which needs a crash between the entries and the state. | Fixed. |
| An independent tester (a model) | The machines of a site lost power 2 to 3 s apart. The last one dismissed its dead notaries, went on, and could prove nothing afterwards. | A replica without notaries now lets itself be fenced, unless its shard needs it. |

After the first of those changes, about 450,000 walks lost no write. The run ended at walk 501,515, in which a second override began before the replicas had heard of the first. Its seed then set its disk aside for the first, and the shard waited for a third override. That is [an open bug](bugs/an-override-right-after-another-can-lose-its-seed.md), in which notaries play no part.

The walks catch a replica that believes one notary, or a log that ends before its promise. Other rules are too rarely decisive for them, and have tests of their own. Even letting a notary and its replica be bad at once broke nothing in 100,000 walks, so they say little about old disks of notaries.

The simulation cuts the power in all six orders, with gaps of 0, 7 ms, 3 s and 30 s, and with each site dead in turn. Unsynced writes are dropped. In those 57 runs, writes resumed 2.3 to 7.5 s after the power. On real processes, with unsynced writes dropped, the same tester measured 4 to 5 s after a blackout at one instant.

## Notaries must not stop a shard

Testers then found that notaries [stopped shards](bugs/notaries-stopped-shards-that-would-have-gone-on.md) which would have gone on without them, and [were void in silence](bugs/notaries-were-void-in-silence.md). My mistake had been to treat the search and the standing aside as rare paths. A drain and a lost site both lead there.

| Question | Rejected | Chosen |
|---|---|---|
| Who may be a notary? | Probe the whole site at once. With 800 replicas in a site of eight machines, that is 560,000 calls for each search. | Every node on another machine, 16 in a turn, with one node of each machine before a second of any. |
| How is a candidate tried? | Note the real promise under the next appointment. The record would then be older than the promises made before the map has that appointment, and a crash in between would prove too little. | A real note under an appointment that no replica has. Release cb4f9845 takes that too. |
| Who stands aside? | Nobody. A site whose batteries run out one by one would then need an operator. Or the leader decides, but its loop may be the one that waits for a notary. | A replica of which both peers say, each time that it asks, that they can save writes without it. A peer whose own notaries fail never says so. It ends a minute after the last notary's answer. |
| How does a replica hear that the map was rebuilt? | Ask the map now and then. Each question is a round, and 2,400 replicas would keep it busy. | The layout has a number that each rebuild draws anew, and the server that rebuilds sends that to all storage nodes. |

Standing aside for only a minute has a cost. If a site's last machine outlasts its neighbours by longer, and then a blackout leaves another site dead, its shards wait for an operator, as they would without notaries.

**Two waits remain, both while the map has no quorum.** A replica that restarts needs the map for its epoch. And one that loses all its notaries takes no writes, though it now goes on answering reads.
No rule can let that one go on. Say that site z is dark, the notaries in y die, and the replicas in x and y save more writes. Later x dies, z and the notaries return, and y's disk has gone back to the moment at which the notaries died. Nothing that runs then differs from a cluster in which y had stopped at that moment, and there the notaries must vouch for it.
Every pair could dismiss its notaries as soon as it forms, while the map is still there. But a blackout that takes the sites one after another always passes through pairs, and notaries exist for just that case.

**The first of those waits is worse if the faults come in the other order.** A replica's notaries die, it stands aside and is fenced, and within that minute another site fails. The map could have dismissed the notaries, and now cannot. The fenced replica cannot catch up, so reads stop too. An independent tester (a model) showed this on real processes, where an override ended it with no loss.
It is open. Dismissing the notaries at once would bring back the wait after a site whose batteries run out one by one. Going on without the map is unsafe, as above.

## What a write costs

Nine machines as addresses in three network namespaces, with round trips of 10, 30 and 40 ms, 12 shards and TLS, on six cores of a busy host. All nodes share one virtual disk, whose sync takes 0.8 ms when it is idle. A lone write has 100 series, and so touches every shard. The load is 100,000 live samples a second. Each figure is the median of one run, in ms, and the runs took turns.

| Design | A lone write, without | With | Under load, without | With |
|---|---|---|---|---|
| Each promise goes to both notaries | 24.6, 24.1 | 30.4, 31.5 | 50, 48 | 72, 65 |
| It goes to the second only after 10 ms (chosen) | 31.9, 23.3, 27.8 | 35.7, 32.3, 28.9 | 58, 44, 47 | 68, 73, 61 |
| The notary syncs beside the replica's own disk (unsafe as it was built) | 24.0, 26.2 | 26.9, and a run that the host stalled | 53, 49 | 62 |

The bar for turning notaries on by default was a fifth. The quickest runs of the chosen design are 24% apart for a lone write, and 40% under load, so **they are off unless `--notaries` is given.**
I had expected a tenth, from two syncs of 0.8 ms. But a notary's sync waits behind those of the logs on its disk, and the second request of a batch waits for two. Machines with a disk each should do better, and so should a large cluster, whose writes mostly wait for their slot. [A later run on 24 machines](a-storm-on-24-machines.md#the-second-run) had both, and its writes were about a tenth slower.

## What is left

- The third design is the way under a fifth. The notary may then know of entries that the replica's disk never got, and after a blackout some of 800 shards would be in that state. So the notary must keep the last round's entries too, and hand them back.
- A notary with an empty disk proves nothing, though the replica's disk must then be good. A damaged record would look the same.
- A whole site that goes back to snapshots, while another is dead, is caught only by the surviving peer's memory of recoveries, and by the query servers.
- The same mechanism ends the wait of a replica that restarts beside a dead one, but only with sites. Without them a write takes so little that two more syncs would nearly double it. It does nothing for three machines, which have no neighbour in the replica's own rack, or for a map without a quorum.
